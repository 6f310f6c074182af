package io.fedcat.server.read;

import io.fedcat.catalog.CatalogView;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.function.Consumer;

/** A read that waits in a {@link ReadQueue}. A costly read works in short steps, between which other principals get their turns. */
public interface Read {
    /**
     * Does the next step. Later reads of the same principal on this event loop wait until the last step is done.
     *
     * @param fresh holds every commit that was saved before the read entered. A later step may get a newer catalog
     * @return whether the read is done
     */
    boolean step(CatalogView fresh);

    /** The tables that it will look up, which the queue fetches from memory together with those of other reads. */
    default List<TableName> tables() {
        return List.of();
    }

    /** Called in place of any further step, if a step throws or the read cannot be served. */
    void fail(Throwable failure);

    /** A read of a single step. */
    static Read of(Consumer<CatalogView> read, Consumer<Throwable> fail) {
        return new Read() {
            @Override
            public boolean step(CatalogView fresh) {
                read.accept(fresh);
                return true;
            }

            @Override
            public void fail(Throwable failure) {
                fail.accept(failure);
            }
        };
    }
}
