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
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Schema;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The forms in which users bring rows and corrections. Both are read lazily, and must be valid UTF-8. */
public enum InputFormat {
    /** One JSON object to a line. */
    JSON_LINES,
    /** RFC 4180, with the columns' names in the first line. An empty field is null, and {@code ""} is an empty string. */
    CSV;

    private static final int BYTE_ORDER_MARK = 0xFEFF;

    /** Not the model's rules, which allow no null among a map's values. */
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .addModule(new SimpleModule().addDeserializer(Number.class, new ExactNumbers()))
            .defaultSetterInfo(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY))
            .build();

    /** @param text is not Parquet */
    public static InputFormat of(FileFormat text) {
        return text == FileFormat.CSV ? CSV : JSON_LINES;
    }

    /** As the other {@code rows}. It takes the first line of CSV for the header. */
    public Stream<Map<String, ?>> rows(InputStream input) {
        return rows(input, CsvReading.strict(new Schema(0, List.of())));
    }

    /** Each row's values by column name. The stream throws {@link CatalogException}, naming the line, on bad syntax. */
    @SuppressWarnings("unchecked") // JSON names its values with strings.
    public Stream<Map<String, ?>> rows(InputStream input, CsvReading reading) {
        return switch (this) {
            case JSON_LINES -> jsonLines(input, Map.class).map(row -> (Map<String, ?>) row);
            case CSV -> csv(CsvRecords.fromStart(input, reading));
        };
    }

    /** As {@link #rows}, into records. */
    public static <T> Stream<T> jsonLines(InputStream input, Class<T> type) {
        MappingIterator<T> values = open(JSON.readerFor(type), input);
        return Stream.generate(() -> next(values)).takeWhile(Objects::nonNull);
    }

    /** One of {@link #JSON_LINES}. */
    public static Map<String, ?> jsonObject(String line) {
        try {
            return JSON.readerFor(Map.class).readValue(line);
        } catch (IOException e) {
            throw explain(e, 0);
        }
    }

    private static Stream<Map<String, ?>> csv(CsvRecords records) {
        return Stream.generate(records::advance).takeWhile(found -> found).map(found -> records.byName());
    }

    private static <T> MappingIterator<T> open(ObjectReader reader, InputStream input) {
        try {
            // Given the input itself, Jackson would take a first line that is an array for all there is.
            return reader.readValues(reader.createParser(strictUtf8(input)));
        } catch (IOException e) {
            throw explain(e, 0);
        }
    }

    /** Given bytes, Jackson would guess their encoding, and turn some invalid sequences into characters. */
    static Reader strictUtf8(InputStream input) throws IOException {
        PushbackReader text = new PushbackReader(new InputStreamReader(input, UTF_8.newDecoder()));
        int first = text.read();
        if (first >= 0 && first != BYTE_ORDER_MARK) {
            text.unread(first);
        }
        return text;
    }

    private static <T> @Nullable T next(MappingIterator<T> values) {
        try {
            if (!values.hasNextValue()) {
                return null;
            }
            int number = values.getCurrentLocation().getLineNr();
            T value = values.nextValue();
            if (value == null) {
                throw malformed(number, "expected an object; found null");
            }
            return value;
        } catch (IOException e) {
            throw explain(e, 0);
        }
    }

    static CatalogException malformed(long line, String why) {
        return ErrorCode.MALFORMED.exception("in line %d: %.400s", line, why);
    }

    static RuntimeException explain(IOException e, long linesBefore) {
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
                : malformed(linesBefore + syntax.getLocation().getLineNr(), why);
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
