package io.fedcat.engines.spark;

import io.fedcat.engines.spark.read.SparkTypes;
import io.fedcat.model.table.Table;
import java.util.List;
import java.util.Set;
import org.apache.spark.sql.connector.catalog.Column;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;

/**
 * A table in one of Spark's plans.
 *
 * @param planned as it was when Spark looked it up. Only its schema counts.
 * @param cut what is read, from when {@link OneCut} has seen the plan
 */
record FedcatTable(Moment moment, Table planned, @Nullable QueryCut cut) implements SupportsRead {
    FedcatTable in(@Nullable QueryCut taken) {
        return new FedcatTable(moment, planned, taken);
    }

    @Override
    public String name() {
        return planned.name().toString();
    }

    /** Spark resolves a name to a relation that it has cached, columns and all, if their ids are equal. */
    @Override
    public String id() {
        return planned.catalogId() + "-" + planned.id() + "-" + planned.schema().id();
    }

    @Override
    public Column[] columns() {
        return planned.schema().columns().stream()
                .map(column -> Column.create(column.name(), SparkTypes.of(column.type()), true))
                .toArray(Column[]::new);
    }

    @Override
    public Set<TableCapability> capabilities() {
        return Set.of(TableCapability.BATCH_READ);
    }

    @Override
    public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
        return cut == null
                ? () -> new Unreadable(SparkTypes.of(planned.schema().columns()))
                : new Pushdown(planned, cut);
    }

    /** DESCRIBE EXTENDED builds a scan outside any plan, only to ask for statistics. */
    private record Unreadable(StructType readSchema) implements Scan {
        @Override
        public Batch toBatch() {
            throw new IllegalStateException(
                    "expected a cut for this query; found none. Give Spark fedcat's jar before the session starts, as with --jars");
        }
    }

    /** Spark answers from its cache if tables are equal, so they are only when they have the same rows. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof FedcatTable table && contents().equals(table.contents());
    }

    @Override
    public int hashCode() {
        return contents().hashCode();
    }

    @Override
    public String toString() {
        return name();
    }

    private List<Object> contents() {
        long changedAt = cut == null ? -1 : cut.cut().table(planned.name()).changedAt();
        return List.of(moment, planned.id(), planned.schema().id(), changedAt);
    }
}
