package io.fedcat.engines.trino.handles;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.Table;
import io.fedcat.stores.DataFile;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.predicate.TupleDomain;
import java.util.OptionalLong;

/**
 * A table in a plan. Trino sends it to each worker once, which reads splits by its schema and sources. Its bounds may be
 * older than the query's cut, and nothing uses them.
 *
 * @param version as in {@code FOR VERSION AS OF}, or empty for the query's own cut
 * @param wanted what is known of the rows that the query wants. Trino still tests each row.
 */
public record ScanHandle(
        @JsonIgnore Table table,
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
        return new ScanHandle(Json.readReply(table, Table.class), version, wanted);
    }

    /** In the catalog's own JSON, since Trino's Jackson lacks our settings. */
    @JsonProperty("encodedTable")
    public byte[] encodedTable() {
        return Json.write(table);
    }

    /** Also wants this, as far as ranges of values can tell. */
    public ScanHandle where(TupleDomain<ColumnHandle> more) {
        TupleDomain<ColumnHandle> usable = more.filter((column, domain) ->
                DataFile.Range.canRuleOut(((ColumnRef) column).in(table).type()));
        return new ScanHandle(table, version, wanted.intersect(usable));
    }

    @Override
    public String toString() {
        String at = version.isPresent() ? " at version " + version.getAsLong() : "";
        return table.name() + at + (wanted.isAll() ? "" : " where " + wanted);
    }
}
