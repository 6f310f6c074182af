package io.fedcat.stores.parquet;

import static java.util.Objects.requireNonNullElse;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.util.SharedThreads;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;

/**
 * Parquet has no checksum for a footer, and a reader takes a field whose id is damaged to be absent, and so null. fedcat's own files have
 * such a checksum in their names. The footer of any other file can only be compared with what else is known of the file.
 */
public final class FooterCheck {
    /** For reading many footers, which is nearly all waiting. */
    public static final Executor READERS = new SharedThreads("footer-reader", 64);

    /** Iceberg's Java writers put the file's schema here, a second time. */
    private static final String SCHEMA_KEY = "iceberg.schema";

    private FooterCheck() {}

    /** Checks the footer of one of fedcat's own files. One that matches the checksum in its name need not be parsed. */
    public static void requireSound(InputFile input) {
        try (CheckedFile file = CheckedFile.open(input)) {
            if (Checksums.tailOf(file.path(), file.length()).isEmpty()) {
                file.footer();
            }
        }
    }

    /** A checksum of the footer as it is now. */
    public static int fingerprint(InputFile input) {
        try (CheckedFile file = CheckedFile.open(input)) {
            byte[] tail = file.footer().tail();
            return Checksums.of(tail, tail.length);
        }
    }

    /**
     * Compares the footer with the file's manifest.
     *
     * @param listed with its counts of values
     */
    public static void compare(InputFile input, DataFile listed, List<FileField> fields) {
        try (CheckedFile file = CheckedFile.open(input)) {
            ParquetFooter footer = file.footer();
            long rows = footer.metadata().getRow_groups().stream()
                    .mapToLong(RowGroup::getNum_rows)
                    .sum();
            Map<Integer, Long> values = requireNonNullElse(listed.valueCounts(), Map.of());
            Map<Integer, Long> nulls = requireNonNullElse(listed.nullValueCounts(), Map.of());
            boolean lacksValues = fields.stream()
                    .map(FileField::id)
                    .filter(id -> values.getOrDefault(id, 0L) > nulls.getOrDefault(id, 0L))
                    .anyMatch(id -> footer.chunksOf(id).stream()
                                    .mapToLong(ColumnMetaData::getNum_values)
                                    .sum()
                            != rows);
            if (lacksValues
                    && input instanceof AttachedFile attached
                    && attached.footer().ownIds().isEmpty()) {
                throw new MisfitFileException(
                        ("expected %s, which has no field ids, to have each column that its manifest counts values of; found that the table's"
                                        + " name mapping now gives such a field to another column, as when a new column takes a renamed one's name."
                                        + " Have the Iceberg table's owner rewrite the file")
                                .formatted(input.location()));
            }
            if (rows != listed.recordCount() || lacksValues) {
                throw damaged(input.location());
            }
        }
    }

    public static MissingDataException damaged(String location) {
        return new MissingDataException(
                "expected the footer of %s to be as it was written; found it damaged. Restore the file from a copy"
                        .formatted(location));
    }

    /** Whether a column has another id than the footer's second copy of the schema gives it. */
    static boolean contradictsItself(ParquetFooter footer) {
        List<Schema> copies;
        try {
            copies = Stream.ofNullable(footer.metadata().getKey_value_metadata())
                    .flatMap(List::stream)
                    .filter(entry -> entry.getKey().equals(SCHEMA_KEY) && entry.isSetValue())
                    .map(entry -> SchemaParser.fromJson(entry.getValue()))
                    .toList();
        } catch (RuntimeException unreadable) {
            // No reader goes by the copy, so damage to it does no harm.
            return false;
        }
        List<SchemaElement> leaves = footer.leaves();
        return copies.stream()
                .flatMap(schema -> schema.columns().stream())
                .filter(column -> column.type().isPrimitiveType())
                .anyMatch(column -> hasOnlyOtherIds(leaves, column));
    }

    private static boolean hasOnlyOtherIds(List<SchemaElement> leaves, NestedField column) {
        return leaves.stream()
                        .anyMatch(leaf -> leaf.isSetField_id() && leaf.getName().equals(column.name()))
                && leaves.stream().noneMatch(leaf -> leaf.isSetField_id() && leaf.getField_id() == column.fieldId());
    }
}
