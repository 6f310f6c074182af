package io.fedcat.workers.input;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The forms in which users bring rows and corrections. Both are read as UTF-8, and lazily. */
public enum InputFormat {
    /** One JSON object to a line. */
    JSON_LINES,
    /** RFC 4180, with the columns' names in the first line. An empty field is null, and {@code ""} is an empty string. */
    CSV;

    /** Each row's values by column name. The stream throws {@link CatalogException}, naming the line, on bad syntax. */
    @SuppressWarnings("unchecked") // Both syntaxes name their values with strings.
    public Stream<Map<String, ?>> rows(InputStream input) {
        return read(input, Map.class).map(row -> (Map<String, ?>) row);
    }

    /** As {@link #rows}, into records. */
    public <T> Stream<T> read(InputStream input, Class<T> type) {
        try {
            MappingIterator<T> values = reader().forType(type).readValues(input);
            if (values.getParser() instanceof CsvParser csv) {
                requireDistinct(csv.getSchema().getColumnNames());
            }
            return Stream.generate(() -> next(values)).takeWhile(Objects::nonNull);
        } catch (IOException e) {
            throw explain(e);
        }
    }

    private ObjectReader reader() {
        return switch (this) {
            case JSON_LINES ->
                // Not the model's rules, which allow no null among a map's values.
                JsonMapper.builder()
                        .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                        // A decimal must not be rounded to a double on its way in.
                        .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
                        .defaultSetterInfo(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY))
                        .build()
                        .reader();
            case CSV ->
                new CsvMapper()
                        .reader(CsvSchema.emptySchema().withHeader())
                        .withFeatures(
                                CsvParser.Feature.EMPTY_UNQUOTED_STRING_AS_NULL,
                                CsvParser.Feature.SKIP_EMPTY_LINES,
                                CsvParser.Feature.FAIL_ON_MISSING_COLUMNS);
        };
    }

    private static void requireDistinct(List<String> header) {
        if (new HashSet<>(header).size() < header.size()) {
            throw ErrorCode.MALFORMED.exception("in line 1: expected no name twice; found %s", header);
        }
    }

    private static <T> @Nullable T next(MappingIterator<T> values) {
        try {
            if (!values.hasNextValue()) {
                return null;
            }
            T value = values.nextValue();
            if (value == null) {
                throw ErrorCode.MALFORMED.exception(
                        "in line %d: expected an object; found null",
                        values.getCurrentLocation().getLineNr());
            }
            return value;
        } catch (IOException e) {
            throw explain(e);
        }
    }

    private static RuntimeException explain(IOException e) {
        if (!(e instanceof JsonProcessingException syntax)) {
            return new UncheckedIOException(e);
        }
        String where = syntax.getLocation() == null
                ? ""
                : "in line " + syntax.getLocation().getLineNr() + ": ";
        String why = e.getCause() instanceof CatalogException invalid
                ? invalid.problem().message()
                : syntax.getOriginalMessage();
        return ErrorCode.MALFORMED.exception("%s%.400s", where, why);
    }
}
