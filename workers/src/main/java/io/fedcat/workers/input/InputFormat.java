package io.fedcat.workers.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The forms in which users bring rows and corrections. Both are read lazily, and must be valid UTF-8. */
public enum InputFormat {
    /** One JSON object to a line. */
    JSON_LINES,
    /** RFC 4180, with the columns' names in the first line. An empty field is null, and {@code ""} is an empty string. */
    CSV;

    private static final int BYTE_ORDER_MARK = 0xFEFF;
    private static final Pattern OTHER_SEPARATOR = Pattern.compile("[;\\t|]");

    /** Not the model's rules, which allow no null among a map's values. */
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .addModule(new SimpleModule().addDeserializer(Number.class, new ExactNumbers()))
            .defaultSetterInfo(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY))
            .build();

    private record Line<T>(int number, T value) {}

    /** Each row's values by column name. The stream throws {@link CatalogException}, naming the line, on bad syntax. */
    @SuppressWarnings("unchecked") // JSON names its values with strings.
    public Stream<Map<String, ?>> rows(InputStream input) {
        return switch (this) {
            case JSON_LINES -> jsonLines(input, Map.class).map(row -> (Map<String, ?>) row);
            case CSV -> csv(input);
        };
    }

    /** As {@link #rows}, into records. */
    public static <T> Stream<T> jsonLines(InputStream input, Class<T> type) {
        MappingIterator<T> values = open(JSON.readerFor(type), input);
        return lines(values).map(Line::value);
    }

    /** One of {@link #JSON_LINES}. */
    public static Map<String, ?> jsonObject(String line) {
        try {
            return JSON.readerFor(Map.class).readValue(line);
        } catch (IOException e) {
            throw explain(e);
        }
    }

    /** Blank lines are skipped here: Jackson's own way also strips the spaces that a row begins with. */
    private static Stream<Map<String, ?>> csv(InputStream input) {
        ObjectReader csv =
                new CsvMapper().readerFor(String[].class).with(CsvParser.Feature.EMPTY_UNQUOTED_STRING_AS_NULL);
        MappingIterator<String[]> values = open(csv, input);
        Line<String[]> header =
                lines(values).filter(line -> !isBlank(line)).findFirst().orElse(null);
        if (header == null) {
            return Stream.empty();
        }
        List<String> names = Arrays.stream(header.value())
                .map(name -> name == null ? null : name.strip())
                .toList();
        if (names.size() == 1 && OTHER_SEPARATOR.matcher(names.get(0)).find()) {
            throw malformed(
                    header.number(),
                    "expected commas between the fields; found semicolons, tabs or bars. Export the file with commas");
        }
        if (names.contains(null) || new HashSet<>(names).size() < names.size()) {
            throw malformed(header.number(), "expected a name of its own for each column; found " + names);
        }
        // With one column, a blank line is a null.
        return lines(values).filter(line -> names.size() == 1 || !isBlank(line)).map(line -> byName(names, line));
    }

    private static boolean isBlank(Line<String[]> line) {
        return line.value().length == 1 && (line.value()[0] == null || line.value()[0].isBlank());
    }

    private static Map<String, ?> byName(List<String> names, Line<String[]> line) {
        String[] fields = line.value();
        if (fields.length != names.size()) {
            throw malformed(line.number(), "expected %d fields; found %d".formatted(names.size(), fields.length));
        }
        Map<String, String> row = new HashMap<>();
        for (int i = 0; i < fields.length; i++) {
            row.put(names.get(i), fields[i]);
        }
        return row;
    }

    private static <T> MappingIterator<T> open(ObjectReader reader, InputStream input) {
        try {
            // Given the input itself, Jackson would take a first line that is an array for all there is.
            return reader.readValues(reader.createParser(strictUtf8(input)));
        } catch (IOException e) {
            throw explain(e);
        }
    }

    /** Given bytes, Jackson would guess their encoding, and turn some invalid sequences into characters. */
    private static Reader strictUtf8(InputStream input) throws IOException {
        PushbackReader text = new PushbackReader(new InputStreamReader(input, UTF_8.newDecoder()));
        int first = text.read();
        if (first >= 0 && first != BYTE_ORDER_MARK) {
            text.unread(first);
        }
        return text;
    }

    private static <T> Stream<Line<T>> lines(MappingIterator<T> values) {
        return Stream.generate(() -> next(values)).takeWhile(Objects::nonNull);
    }

    private static <T> @Nullable Line<T> next(MappingIterator<T> values) {
        try {
            if (!values.hasNextValue()) {
                return null;
            }
            int number = values.getCurrentLocation().getLineNr();
            T value = values.nextValue();
            if (value == null) {
                throw malformed(number, "expected an object; found null");
            }
            return new Line<>(number, value);
        } catch (IOException e) {
            throw explain(e);
        }
    }

    private static CatalogException malformed(int line, String why) {
        return ErrorCode.MALFORMED.exception("in line %d: %.400s", line, why);
    }

    private static RuntimeException explain(IOException e) {
        if (e instanceof CharacterCodingException || e.getCause() instanceof CharacterCodingException) {
            return ErrorCode.MALFORMED.exception(
                    "expected the input in UTF-8; found other bytes. Convert it with iconv");
        }
        if (!(e instanceof JsonProcessingException syntax)) {
            return new UncheckedIOException(e);
        }
        String why = e.getCause() instanceof CatalogException invalid
                ? invalid.problem().message()
                : syntax.getOriginalMessage();
        return syntax.getLocation() == null
                ? ErrorCode.MALFORMED.exception("%.400s", why)
                : malformed(syntax.getLocation().getLineNr(), why);
    }

    /** Keeps all of a number's digits until its column is known. Only a double can keep the sign of a zero. */
    private static final class ExactNumbers extends JsonDeserializer<Number> {
        @Override
        public Number deserialize(JsonParser json, DeserializationContext context) throws IOException {
            Number number = json.hasToken(JsonToken.VALUE_NUMBER_INT) ? json.getNumberValue() : json.getDecimalValue();
            boolean zero = number instanceof BigDecimal decimal ? decimal.signum() == 0 : number.equals(0);
            return zero && json.getText().startsWith("-") ? Double.valueOf(-0.0) : number;
        }
    }
}
