package io.fedcat.model.request;

import io.fedcat.model.Limits;
import io.fedcat.model.table.TableName;
import java.util.List;

/** Lets workers at restored tables again, once their stores have been checked. Lifting it twice changes nothing. */
public record LiftQuarantine(List<TableName> tables) implements Request<Receipt.Released> {
    public LiftQuarantine {
        tables = Limits.some("tables", tables, Limits.PAGE_SIZE);
    }
}
