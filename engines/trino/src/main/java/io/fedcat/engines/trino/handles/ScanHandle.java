package io.fedcat.engines.trino.handles;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.fedcat.data.file.DataFile;
import io.fedcat.engines.splits.GrowingCut;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.Table;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.predicate.TupleDomain;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A table in a plan. Trino sends it to each worker once, which reads and masks splits by it.
 *
 * @param table as it was planned. Its schema stays, but the query's cut may still move on.
 * @param cut that cut, or null if the table is final, as on a worker
 * @param version as in {@code FOR VERSION AS OF}, or empty for the query's own cut
 * @param wanted what is known of the rows that the query wants. Trino still tests each row.
 */
public record ScanHandle(
        @JsonIgnore Table table,
        @JsonIgnore @Nullable GrowingCut cut,
        @JsonProperty("version") OptionalLong version,
        @JsonProperty("wanted") TupleDomain<ColumnHandle> wanted)
        implements ConnectorTableHandle {
    /** More ranges than this in one column count as the one that spans them, since each is tried on each file. */
    public static final int MAX_RANGES = 1000;

    @JsonCreator
    public static ScanHandle decode(
            @JsonProperty("encodedTable") byte[] table,
            @JsonProperty("version") OptionalLong version,
            @JsonProperty("wanted") TupleDomain<ColumnHandle> wanted) {
        return new ScanHandle(Json.readReply(table, Table.class), null, version, wanted);
    }

    /** In the catalog's own JSON, since Trino's Jackson lacks our settings. */
    @JsonProperty("encodedTable")
    public byte[] encodedTable() {
        return Json.write(scanned());
    }

    /** The table that is both listed and masked. Asking for it fixes the query's cut. */
    public Table scanned() {
        return cut == null ? table : cut.scan(table.name());
    }

    /** Also wants this, as far as ranges of values can tell. */
    public ScanHandle where(TupleDomain<ColumnHandle> more) {
        TupleDomain<ColumnHandle> usable = more.filter((column, domain) ->
                DataFile.Range.canRuleOut(((ColumnRef) column).in(table).type()));
        return new ScanHandle(table, cut, version, wanted.intersect(usable));
    }

    @Override
    public String toString() {
        String at = version.isPresent() ? " at version " + version.getAsLong() : "";
        return table.name() + at + (wanted.isAll() ? "" : " where " + wanted);
    }
}
