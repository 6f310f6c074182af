package io.fedcat.stores.parquet;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.ColumnType.Kind;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.iceberg.io.InputFile;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;

/**
 * Finds what in a file's footer would make a stock engine skip rows that match a filter. fedcat no longer writes such files,
 * but an earlier release did, and so may the owner of an attached table.
 */
public final class Misreadings {
    private Misreadings() {}

    /**
     * Whether a file can be misread in a column of this kind, so that its footer is worth reading.
     *
     * @param mayBeNarrower whether the file may hold the column in a narrower type
     */
    public static boolean canOccurIn(Kind kind, boolean mayBeNarrower) {
        return switch (kind) {
            case UUID, DECIMAL, FLOAT, DOUBLE -> true;
            case LONG -> mayBeNarrower;
            case BOOLEAN, INT, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, STRING, BINARY, NESTED -> false;
        };
    }

    /**
     * Says, for people, the first reason why an engine would lose rows of this file.
     *
     * @param own whether fedcat wrote it. A footer does not tell -0.0 from 0.0, and only our own files can be written again, so
     *     an attached file is judged for that by its {@linkplain MisreadValues values}.
     */
    public static Optional<String> in(InputFile input, List<FileField> fields, boolean own) {
        try (CheckedFile file = CheckedFile.open(input)) {
            ParquetFooter footer = file.footer();
            return fields.stream()
                    .flatMap(field -> footer.chunksOf(field.id()).stream()
                            .flatMap(chunk -> in(chunk, field.type().kind(), own).stream())
                            .map(what -> "'%s' has %s".formatted(field.name(), what)))
                    .findFirst();
        }
    }

    /** Whether some engine may lose rows of somebody else's file, under some filter. Iceberg's readers tell -0.0 from 0.0 also in a constant. */
    public static boolean mayOccurIn(InputFile input, List<FileField> fields) {
        try (CheckedFile file = CheckedFile.open(input)) {
            ParquetFooter footer = file.footer();
            return fields.stream()
                    .anyMatch(field -> footer.chunksOf(field.id()).stream()
                            .anyMatch(chunk ->
                                    in(chunk, field.type().kind(), false).isPresent()
                                            || ((chunk.getType() == Type.FLOAT || chunk.getType() == Type.DOUBLE)
                                                    && mayHoldZero(chunk))));
        }
    }

    /** Whether the footer of somebody else's file proves by itself that a scalar has neither these faults nor {@link MisreadValues}. */
    public static boolean areRuledOut(ParquetFooter footer, FileField field) {
        Kind kind = field.type().kind();
        return kind != Kind.TIME
                && kind != Kind.NESTED
                && footer.chunksOf(field.id()).stream()
                        .noneMatch(chunk -> in(chunk, kind, false).isPresent()
                                || (MisreadValues.isFloating(field) && mayHoldZero(chunk)));
    }

    /** Says, for people, which of these scalars one of fedcat's own files lacks, or has in a narrower type. */
    public static Optional<String> outdatedIn(InputFile input, List<FileField> scalars) {
        Map<Integer, ColumnType> stored = FileField.scalarsOf(
                        OwnFooter.of(input).columns())
                .stream()
                .collect(Collectors.toMap(FileField::id, FileField::type));
        return scalars.stream()
                .filter(field -> !field.type().equals(stored.get(field.id())))
                .map(field -> "'%s' is missing, or narrower than in the table".formatted(field.name()))
                .findFirst();
    }

    /** Whether a filter that 0 passes could skip the chunk, if its only zero is -0.0. Its manifest may have bounds that it lacks. */
    static boolean mayBeSkippedForNegativeZero(ColumnMetaData chunk) {
        Statistics known = chunk.getStatistics();
        boolean hasPositive =
                known != null && known.isSetMax_value() && FooterBounds.floating(known.getMax_value()) > 0;
        return mayHoldZero(chunk) && (!hasPositive || isAllInDictionary(chunk) || chunk.isSetBloom_filter_offset());
    }

    private static Optional<String> in(ColumnMetaData chunk, Kind kind, boolean own) {
        boolean narrower = (kind == Kind.LONG && chunk.getType() == Type.INT32)
                || (kind == Kind.DOUBLE && chunk.getType() == Type.FLOAT);
        boolean bloom = chunk.isSetBloom_filter_offset();
        if (bloom && narrower) {
            return Optional.of("a Bloom filter of a narrower type, which Trino asks with the wider one");
        }
        if (bloom && kind == Kind.DECIMAL) {
            return Optional.of("a Bloom filter of decimals, which Flink asks at another scale");
        }
        boolean skippable = hasBounds(chunk) || isAllInDictionary(chunk);
        if (kind == Kind.UUID && skippable) {
            return Optional.of("bounds or a dictionary of UUIDs, which Iceberg's reader compares in the wrong order");
        }
        if (own && (kind == Kind.FLOAT || kind == Kind.DOUBLE) && (skippable || bloom) && mayHoldZero(chunk)) {
            return Optional.of("bounds, a dictionary or a Bloom filter by which Iceberg's reader tells -0.0 from 0.0");
        }
        return Optional.empty();
    }

    /** Some writers give NaN itself as the upper bound, which hides nothing. */
    public static boolean hasUpperBoundBelowNaN(ColumnMetaData chunk) {
        Statistics known = chunk.getStatistics();
        if (known == null || !(known.isSetMax_value() || known.isSetMax())) {
            return false;
        }
        return !Double.isNaN(FooterBounds.floating(known.isSetMax_value() ? known.getMax_value() : known.getMax()));
    }

    private static boolean hasBounds(ColumnMetaData chunk) {
        Statistics known = chunk.getStatistics();
        return known != null && (known.isSetMin_value() || known.isSetMin());
    }

    private static boolean isAllInDictionary(ColumnMetaData chunk) {
        List<Encoding> encodings = chunk.getEncodings();
        return (encodings.contains(Encoding.PLAIN_DICTIONARY) || encodings.contains(Encoding.RLE_DICTIONARY))
                && (chunk.isSetEncoding_stats() || !encodings.contains(Encoding.PLAIN));
    }

    static boolean mayHoldZero(ColumnMetaData chunk) {
        Statistics known = chunk.getStatistics();
        return known == null
                || !known.isSetMin_value()
                || !known.isSetMax_value()
                || !(FooterBounds.floating(known.getMin_value()) > 0
                        || FooterBounds.floating(known.getMax_value()) < 0);
    }
}
