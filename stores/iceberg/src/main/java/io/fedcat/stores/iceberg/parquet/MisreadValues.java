package io.fedcat.stores.iceberg.parquet;

import static java.util.stream.Collectors.joining;

import io.fedcat.model.schema.ColumnType.Kind;
import io.fedcat.stores.DataFile;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.NumberColumn;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.roaringbitmap.RoaringBitmap;

/**
 * Finds the fields of a file that hold a value which a stock engine gets wrong, however the file was written.
 *
 * <ul>
 *   <li>Iceberg takes -0.0 to be less than 0.0, where SQL takes them to be equal. Its Flink connector tests every row in that way, and
 *       all its Java readers test bounds, dictionaries and Bloom filters so.
 *   <li>Flink cuts a time to milliseconds.
 * </ul>
 *
 * <p>fedcat's writers note these fields in the footer. Of any other file, the columns that may hold such a value are read.
 */
public final class MisreadValues {
    private static final String NOTE = "fedcat.fields-with-misread-values";

    /** In the name of a file whose note is empty, which spares a reader the footer. */
    static final String NONE_IN_NAME = ".plain";

    /** @param hidesRows whether Iceberg's readers may skip a row group because of it, so that Flink is not alone in being wrong */
    public record Found(String file, int field, boolean hidesRows) {}

    private MisreadValues() {}

    public static boolean canOccurIn(FileField field) {
        return isFloating(field) || field.type().kind() == Kind.TIME;
    }

    /** Whether a file's name says that it holds no such value. */
    public static boolean isRuledOutBy(String path) {
        return path.indexOf(NONE_IN_NAME + ".crc32c-", path.lastIndexOf('/') + 1) >= 0;
    }

    /** Names the value, for people. */
    public static String describe(FileField field) {
        return isFloating(field)
                ? "-0.0, which Iceberg's filters take to be less than 0"
                : "a time with microseconds, which Flink cuts off";
    }

    /** @param fields in each of which such a value {@linkplain #canOccurIn can occur} */
    public static List<Found> in(FileIO io, String location, List<FileField> fields) {
        if (isRuledOutBy(location)) {
            return List.of();
        }
        InputFile input = io.newInputFile(location);
        try (CheckedFile file = CheckedFile.open(input)) {
            ParquetFooter footer = file.footer();
            List<FileField> holders = noted(footer.metadata(), fields).orElseGet(() -> {
                List<FileField> suspects = fields.stream()
                        .filter(field -> footer.chunksOf(field.id()).stream()
                                .anyMatch(chunk -> !isFloating(field) || Misreadings.mayHoldZero(chunk)))
                        .toList();
                return suspects.isEmpty() ? suspects : scan(io, input, suspects);
            });
            return holders.stream()
                    .map(field -> new Found(
                            location,
                            field.id(),
                            isFloating(field)
                                    && footer.chunksOf(field.id()).stream()
                                            .anyMatch(Misreadings::mayBeSkippedForNegativeZero)))
                    .toList();
        }
    }

    /** Whether a row outside the mask may hold such a value, in a field of one of fedcat's own files. */
    public static boolean isLive(FileIO io, String location, FileField field, RoaringBitmap mask) {
        OwnFooter footer = OwnFooter.of(io.newInputFile(location));
        if (footer.columns().stream().noneMatch(column -> column.id() == field.id())) {
            return true;
        }
        DataFile file =
                new DataFile(location, footer.rows(), io.newInputFile(location).getLength(), Map.of());
        try (BatchReader batches = ParquetReader.open(io, file, FileField.withOrigin(List.of(field)))
                .map(batch -> batch.filter(row -> !mask.contains((int) batch.position(row))
                        && !batch.column(0).isNull(row)
                        && isAmong(new long[] {((NumberColumn) batch.column(0)).bits(row)}, 1, field)))) {
            return batches.next() != null;
        }
    }

    private static List<FileField> scan(
            Connection database, Function<List<FileField>, String> rows, List<FileField> all) throws SQLException {
        List<FileField> fields = all.stream().filter(MisreadValues::canOccurIn).toList();
        List<FileField> holders = new ArrayList<>();
        if (fields.isEmpty()) {
            return holders;
        }
        String query = "SELECT %s FROM %s".formatted(Sql.each(fields, MisreadValues::aggregate), rows.apply(fields));
        try (Statement sql = database.createStatement();
                ResultSet result = sql.executeQuery(query)) {
            result.next();
            for (int i = 0; i < fields.size(); i++) {
                if (result.getBoolean(i + 1)) {
                    holders.add(fields.get(i));
                }
            }
        }
        return holders;
    }

    /** @param bits of the field's values, as a batch has them */
    static boolean isAmong(long[] bits, int count, FileField field) {
        long negativeZero = field.type().kind() == Kind.FLOAT ? Integer.MIN_VALUE : Long.MIN_VALUE;
        LongPredicate isMisread = isFloating(field) ? value -> value == negativeZero : value -> value % 1000 != 0;
        return canOccurIn(field) && Arrays.stream(bits, 0, count).anyMatch(isMisread);
    }

    static void note(FileMetaData footer, List<FileField> holders) {
        footer.addToKey_value_metadata(new KeyValue(NOTE)
                .setValue(holders.stream().map(MisreadValues::idOf).collect(joining(","))));
    }

    static Optional<List<FileField>> noted(FileMetaData footer, List<FileField> fields) {
        return Stream.ofNullable(footer.getKey_value_metadata())
                .flatMap(List::stream)
                .filter(entry -> entry.getKey().equals(NOTE) && entry.isSetValue())
                .findAny()
                .map(entry -> List.of(entry.getValue().split(",", -1)))
                .map(ids -> fields.stream()
                        .filter(field -> ids.contains(idOf(field)))
                        .toList());
    }

    private static List<FileField> scan(FileIO io, InputFile input, List<FileField> fields) {
        try (LocalCopies local = new LocalCopies(io);
                Connection database = Sql.connectShared()) {
            String path = local.withOnly(input, fields);
            return scan(database, some -> local.rowsAt(path, some), fields);
        } catch (SQLException e) {
            throw MissingDataException.unlessDenied("could not read " + input.location(), e);
        }
    }

    /** A sign is asked for first, since DuckDB may take any value that equals 0 for that constant. */
    private static String aggregate(FileField field) {
        return isFloating(field)
                ? "bool_or(signbit(%s) AND abs(%s) = 0)".formatted(Sql.name(field), Sql.name(field))
                : "bool_or(epoch_us(%s) %% 1000 <> 0)".formatted(Sql.name(field));
    }

    private static String idOf(FileField field) {
        return Integer.toString(field.id());
    }

    private static boolean isFloating(FileField field) {
        return field.type().kind() == Kind.FLOAT || field.type().kind() == Kind.DOUBLE;
    }
}
