package io.fedcat.workers.input;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.ParquetFiles;
import io.fedcat.workers.edit.TypedValue;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What pandas and Spark say in a Parquet file's footer that changes what its rows mean. */
public final class WriterNotes {
    public static final WriterNotes NONE = new WriterNotes(Map.of(), 0);

    private static final JsonMapper PYTHON = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();
    private static final String SPARK = "org.apache.spark.";
    private static final LocalDate FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15);

    /** Before it, Spark's old calendar also had other offsets of time zones. */
    private static final Instant FIRST_SURE_INSTANT = Instant.parse("1900-01-01T00:00:00Z");

    /**
     * A column of numbers at even steps, which pandas keeps only in the footer if it is a frame's index.
     *
     * @param isWhole whether it has a number for each of the file's rows
     */
    public record Index(String name, long start, long step, boolean isWhole) {
        /** @param row counts from 0 in the file */
        public TypedValue at(long row) {
            if (!isWhole) {
                throw new IllegalArgumentException(
                        ("expected the values of '%s'; found that pandas left that index out of this file, which has not exactly one frame's rows."
                                        + " Call reset_index() on the frame, and write it again")
                                .formatted(name));
            }
            return new TypedValue(start + row * step);
        }
    }

    private final @Nullable Index index;
    private final boolean hasJulianDays;
    private final boolean hasJulianInt96;

    private WriterNotes(Map<String, String> keys, long rows) {
        String spark = keys.getOrDefault(SPARK + "version", "");
        this.index = keys.containsKey("pandas") ? indexIn(keys.get("pandas"), rows) : null;
        this.hasJulianDays = keys.containsKey(SPARK + "legacyDateTime") || spark.startsWith("2.");
        this.hasJulianInt96 =
                keys.containsKey(SPARK + "legacyINT96") || spark.startsWith("2.") || spark.startsWith("3.0.");
    }

    public static WriterNotes of(ParquetFiles.Groups file) {
        return new WriterNotes(
                file.keys(),
                file.all().stream().mapToLong(ParquetFiles.Group::rows).sum());
    }

    /** The index that gives this column, if the file has no such column of its own. */
    public Optional<Index> indexFor(Column column) {
        return Optional.ofNullable(index).filter(found -> found.name().equalsIgnoreCase(column.name()));
    }

    /** Whether values of this type need {@link #requireSure}. */
    public boolean doubts(ColumnType type) {
        return switch (type.kind()) {
            case DATE -> hasJulianDays;
            case TIMESTAMP, TIMESTAMPTZ -> hasJulianDays || hasJulianInt96;
            default -> type.children().stream().anyMatch(child -> doubts(child.type()));
        };
    }

    /** @throws IllegalArgumentException if it has a time that its writer meant in another calendar */
    public void requireSure(@Nullable Object value) {
        if (!hasJulianDays && !hasJulianInt96) {
            return;
        }
        if (value instanceof Map<?, ?> entries) {
            entries.keySet().forEach(this::requireSure);
            entries.values().forEach(this::requireSure);
        } else if (value instanceof Collection<?> elements) {
            elements.forEach(this::requireSure);
        } else if (value instanceof ParquetFiles.Int96 time) {
            requireSure(time.utc());
        } else if (value instanceof LocalDateTime time) {
            requireSure(time.toInstant(ZoneOffset.UTC));
        } else if ((value instanceof Instant time && time.isBefore(FIRST_SURE_INSTANT))
                || (hasJulianDays && value instanceof LocalDate day && day.isBefore(FIRST_GREGORIAN_DAY))) {
            throw new IllegalArgumentException(
                    ("expected a time in the Gregorian calendar; found about %s in Spark's legacy one. Have Spark 3.1 or later write the file again,"
                                    + " with datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED")
                            .formatted(value));
        }
    }

    private static @Nullable Index indexIn(String pandas, long rows) {
        JsonNode range;
        try {
            range = PYTHON.readTree(pandas).at("/index_columns/0");
        } catch (JsonProcessingException notOfPandas) {
            return null;
        }
        long start = range.path("start").asLong();
        long step = range.path("step").asLong();
        boolean isWhole = step != 0 && -Math.floorDiv(start - range.path("stop").asLong(), step) == rows;
        return range.path("name").isTextual() ? new Index(range.path("name").asText(), start, step, isWhole) : null;
    }
}
