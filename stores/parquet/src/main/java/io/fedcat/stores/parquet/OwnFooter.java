package io.fedcat.stores.parquet;

import io.fedcat.stores.ParquetFiles;
import java.util.List;
import org.apache.iceberg.io.InputFile;

/**
 * What a data file that fedcat wrote says of itself, for a reader that has no manifest and no mapping for it.
 *
 * @param columns the table's when the file was written, without the origin's fields
 */
public record OwnFooter(long rows, List<FileField> columns) {
    public static OwnFooter of(InputFile input) {
        try (CheckedFile file = CheckedFile.open(input)) {
            return of(file.footer());
        }
    }

    static OwnFooter of(ParquetFooter footer) {
        return new OwnFooter(
                footer.metadata().getNum_rows(),
                StoredField.of(footer.metadata()).stream()
                        .filter(field -> !ParquetFiles.PROVENANCE.contains(
                                field.element().getName()))
                        .map(field -> new FileField(
                                field.element().getField_id(), field.element().getName(), field.type()))
                        .toList());
    }
}
