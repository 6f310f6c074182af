package io.fedcat.engines.rest.export;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.attach.OrdinaryFields;
import io.fedcat.stores.parquet.AttachedFile;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.IcebergTypes;
import io.fedcat.stores.parquet.MendedFooter;
import io.fedcat.stores.parquet.Misreadings;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Schema;

/**
 * All that decides what is listed for one file store's manifests.
 *
 * @param fields those by which its files are judged, as the store has them
 * @param newIds the exported ids that a copy of a footer may give, by the store's
 * @param allIds those that a converted copy gives
 * @param hasMisleadingIds whether no file can be listed under the exported ids without being converted
 * @param isSmall whether all of its files may be converted. Of a larger store, only those are that no engine could read.
 */
record Serving(
        List<FileField> fields,
        Map<Integer, Integer> newIds,
        Map<Integer, Integer> allIds,
        boolean hasMisleadingIds,
        boolean isSmall,
        boolean forPython) {
    static final Serving NONE = new Serving(List.of(), Map.of(), Map.of(), false, false, false);

    /**
     * Whether a large attached store's files are known to be listed as they are.
     *
     * @param written the schemas of its manifests. The owner's was at least as wide as each, and at most as wide as the table's.
     */
    boolean isSettledBy(OrdinaryFields ordinary, List<Schema> written) {
        return newIds.isEmpty()
                && !hasMisleadingIds
                && fields.stream()
                        .allMatch(field -> ordinary.ids().contains(field.id())
                                && written.stream()
                                        .anyMatch(schema ->
                                                IcebergTypes.of(field.type()).equals(schema.findType(field.id()))));
    }

    boolean lacksAny(OrdinaryFields ordinary) {
        return fields.stream().map(FileField::id).anyMatch(ordinary.lacking()::contains);
    }

    /** Whether an attached file is to be converted. */
    boolean converts(AttachedFile file) {
        MendedFooter footer = file.footer();
        return footer.needsConversion()
                || (forPython && footer.hasNarrower(ColumnType.Kind.DECIMAL))
                || (isSmall
                        && (hasMisleadingIds
                                || (forPython && footer.isOutdated())
                                || footer.hasNarrower(ColumnType.Kind.DOUBLE)
                                || Misreadings.mayOccurIn(file, fields)));
    }
}
