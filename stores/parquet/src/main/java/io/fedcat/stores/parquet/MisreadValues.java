package io.fedcat.stores.parquet;

import static java.util.stream.Collectors.joining;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.model.schema.ColumnType.Kind;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;

/**
 * Finds the fields of a file that hold a value which a stock engine gets wrong, however the file was written.
 *
 * <ul>
 *   <li>Iceberg takes -0.0 to be less than 0.0, where SQL takes them to be equal. Its Flink connector tests every row in that way, and
 *       all its Java readers test bounds, dictionaries and Bloom filters so.
 *   <li>Flink cuts a time to milliseconds, and a filter's constant to seconds.
 *   <li>PyIceberg reads a null list or map of structs as an empty one. The field is then the whole column.
 * </ul>
 *
 * <p>fedcat's writers note these fields in the footer. Of an attached file, the columns that may hold such a value are read.
 */
public final class MisreadValues {
    private static final String NOTE = "fedcat.fields-with-misread-values";

    /** In the name of a file whose note is empty, which spares a reader the footer. */
    private static final String NONE_IN_NAME = ".plain";

    /** In a note, and before {@link #NONE_IN_NAME}. Without it, these speak only for floats. */
    private static final String ALL_KINDS = "all";

    /**
     * @param hidesRows whether Iceberg's readers may skip a row group because of it, so that Flink is not alone in being wrong
     * @param unreadBytes the file's length, if only {@link MisreadRows} can tell whether it has the value at all, and otherwise 0
     */
    public record Found(String file, int field, boolean hidesRows, long unreadBytes) {}

    /** What a file's name vouches for, from least to most. */
    public enum Plainness {
        NONE,
        /** No float is -0.0. The writer that says so also leaves nothing in a footer of which {@link Misreadings} knows. */
        FLOATS,
        ALL_KINDS;

        public static Plainness of(String path) {
            int at = path.indexOf(NONE_IN_NAME + ".crc32c-", path.lastIndexOf('/') + 1);
            String scope = "." + MisreadValues.ALL_KINDS;
            return at < 0 ? NONE : path.startsWith(scope, at - scope.length()) ? ALL_KINDS : FLOATS;
        }

        /** Whether none of these suspects holds a misread value. */
        public boolean rulesOut(List<FileField> suspects) {
            return this == ALL_KINDS || (this == FLOATS && areAllFloating(suspects));
        }
    }

    private MisreadValues() {}

    /** Those of these columns, and of the scalars inside them, in which such a value can occur. */
    public static List<FileField> suspectsAmong(List<FileField> columns) {
        return Stream.concat(
                        FileField.scalarsOf(columns).stream().filter(MisreadValues::canOccurIn),
                        columns.stream().filter(column -> MisreadRows.hasListOfStructs(column.type())))
                .toList();
    }

    private static boolean canOccurIn(FileField scalar) {
        return isFloating(scalar) || scalar.type().kind() == Kind.TIME;
    }

    /** Whether a file's name says that none of these suspects holds such a value. */
    public static boolean isRuledOutBy(String path, List<FileField> suspects) {
        return Plainness.of(path).rulesOut(suspects);
    }

    static String noneInName(List<FileField> suspects) {
        return (areAllFloating(suspects) ? "" : "." + ALL_KINDS) + NONE_IN_NAME;
    }

    /** Names a scalar's value, for people. */
    public static String describe(FileField field) {
        return isFloating(field)
                ? "-0.0, which Iceberg's filters take to be less than 0"
                : "a time with a fraction of a second, which Flink cuts off";
    }

    /** @param fields {@linkplain #suspectsAmong suspects} */
    public static List<Found> in(FileIO io, String location, List<FileField> fields) {
        if (isRuledOutBy(location, fields)) {
            return List.of();
        }
        InputFile input = io.newInputFile(location);
        try (CheckedFile file = CheckedFile.open(input)) {
            ParquetFooter footer = file.footer();
            List<FileField> holders = new ArrayList<>();
            List<FileField> scanned = new ArrayList<>();
            List<Found> unread = new ArrayList<>();
            for (FileField field : fields) {
                Optional<List<FileField>> noted = noted(footer.metadata(), List.of(field));
                if (noted.isPresent()) {
                    holders.addAll(noted.get());
                } else if (!isFloating(field) && !(io instanceof AttachedFileIO)) {
                    if (footer.metadata().getSchema().stream().anyMatch(stored -> stored.getField_id() == field.id())) {
                        unread.add(new Found(location, field.id(), false, file.length()));
                    }
                } else if (field.type().kind() != Kind.NESTED
                        && footer.chunksOf(field.id()).stream()
                                .anyMatch(chunk -> !isFloating(field) || Misreadings.mayHoldZero(chunk))) {
                    scanned.add(field);
                }
            }
            holders.addAll(scanned.isEmpty() ? scanned : scan(io, input, scanned));
            Stream<Found> held = holders.stream()
                    .map(field -> new Found(
                            location,
                            field.id(),
                            isFloating(field)
                                    && footer.chunksOf(field.id()).stream()
                                            .anyMatch(Misreadings::mayBeSkippedForNegativeZero),
                            0));
            return Stream.concat(held, unread.stream()).toList();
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
        return canOccurIn(field)
                && Arrays.stream(bits, 0, count)
                        .anyMatch(isMisreadIn(field.type().kind()));
    }

    static LongPredicate isMisreadIn(Kind kind) {
        long negativeZero = kind == Kind.FLOAT ? Integer.MIN_VALUE : Long.MIN_VALUE;
        return kind == Kind.TIME ? bits -> bits % 1_000_000 != 0 : bits -> bits == negativeZero;
    }

    static void note(FileMetaData footer, List<FileField> suspects, List<FileField> holders) {
        Stream<String> scope = areAllFloating(suspects) ? Stream.empty() : Stream.of(ALL_KINDS);
        footer.addToKey_value_metadata(new KeyValue(NOTE)
                .setValue(Stream.concat(holders.stream().map(MisreadValues::idOf), scope)
                        .collect(joining(","))));
    }

    /** The holders among these suspects. It is empty unless the footer's note speaks for them all. */
    static Optional<List<FileField>> noted(FileMetaData footer, List<FileField> fields) {
        return Stream.ofNullable(footer.getKey_value_metadata())
                .flatMap(List::stream)
                .filter(entry -> entry.getKey().equals(NOTE) && entry.isSetValue())
                .findAny()
                .map(entry -> List.of(entry.getValue().split(",", -1)))
                .filter(ids -> ids.contains(ALL_KINDS) || areAllFloating(fields))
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
            throw MissingDataException.unlessOutOfReach("could not read " + input.location(), e);
        }
    }

    /** A sign is asked for first, since DuckDB may take any value that equals 0 for that constant. */
    private static String aggregate(FileField field) {
        return isFloating(field)
                ? "bool_or(signbit(%s) AND abs(%s) = 0)".formatted(Sql.name(field), Sql.name(field))
                : "bool_or(epoch_us(%s) %% 1000000 <> 0)".formatted(Sql.name(field));
    }

    private static String idOf(FileField field) {
        return Integer.toString(field.id());
    }

    private static boolean areAllFloating(List<FileField> fields) {
        return fields.stream().allMatch(MisreadValues::isFloating);
    }

    public static boolean isFloating(FileField field) {
        return field.type().kind() == Kind.FLOAT || field.type().kind() == Kind.DOUBLE;
    }
}
