package io.fedcat.model.codec;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import java.io.IOException;
import java.io.OutputStream;

/** The JSON form of the model: keys in snake case, and nothing guessed or coerced. */
public final class Json {
    /**
     * It keeps no table of the names that it has seen. The table rejects input whose names collide too often, and how often
     * depends on earlier input, so one node could read a logged request that another cannot.
     */
    private static final ObjectMapper STRICT = mapper(JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .build());

    private static final ObjectMapper LENIENT =
            mapper(new JsonFactory()).disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private Json() {}

    /** A mapper with the model's rules over any syntax, such as YAML. */
    public static ObjectMapper mapper(JsonFactory syntax) {
        return JsonMapper.builder(syntax)
                .annotationIntrospector(new OmittableRules())
                .addModule(new SimpleModule().setDeserializerModifier(new EmptyValues()))
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
                .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
                .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
                .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
                .build();
    }

    public static byte[] write(Object value) {
        try {
            return STRICT.writeValueAsBytes(value);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("No JSON form for " + value.getClass(), e);
        }
    }

    /** Writes to a stream that does no I/O. A {@link CatalogException} from the stream ends the writing, and is passed on. */
    public static void write(Object value, OutputStream out) {
        try {
            STRICT.writeValue(out, value);
        } catch (IOException e) {
            throw e.getCause() instanceof CatalogException fromStream
                    ? fromStream
                    : new IllegalArgumentException("No JSON form for " + value.getClass(), e);
        }
    }

    /** Reads input, which must be in UTF-8. An unknown key is an error, since it is most likely a misspelt one. */
    public static <T> T read(byte[] json, Class<T> type) {
        // Given bytes, Jackson would guess their encoding, and accept some that are not valid in any.
        String text = Utf8.decode(json, 0, json.length);
        try {
            return readOne(
                    STRICT, STRICT.createParser(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text), type);
        } catch (IOException e) {
            throw JsonMistakes.explain(e, () -> STRICT.createParser(json));
        }
    }

    /** Reads a node's reply. Unknown keys are skipped, so that newer nodes can say more. */
    public static <T> T readReply(byte[] json, Class<T> type) {
        return read(LENIENT, json, type);
    }

    /** @throws CatalogException saying where the input is wrong and how */
    public static <T> T read(ObjectMapper mapper, byte[] input, Class<T> type) {
        return read(mapper, () -> mapper.createParser(input), type);
    }

    /** Input in any syntax. It is read a second time to explain a mistake. */
    public interface Tokens {
        JsonParser open() throws IOException;
    }

    /** @throws CatalogException saying where the input is wrong and how */
    public static <T> T read(ObjectMapper mapper, Tokens input, Class<T> type) {
        try {
            return readOne(mapper, input.open(), type);
        } catch (IOException e) {
            throw JsonMistakes.explain(e, input);
        }
    }

    private static <T> T readOne(ObjectMapper mapper, JsonParser parser, Class<T> type) throws IOException {
        try (parser) {
            T value = mapper.readValue(parser, type);
            if (value == null) {
                throw ErrorCode.MALFORMED.exception("expected an object; found null");
            }
            if (parser.nextToken() != null) {
                throw ErrorCode.MALFORMED.exception("expected one object; found more after it");
            }
            return value;
        }
    }

    /** Gives the model's own collections their empty values. */
    private static final class EmptyValues extends BeanDeserializerModifier {
        @Override
        public JsonDeserializer<?> modifyDeserializer(
                DeserializationConfig config, BeanDescription type, JsonDeserializer<?> deserializer) {
            Object empty = OmittableRules.emptyOf(type.getBeanClass());
            return empty == null ? deserializer : new WithEmpty(deserializer, empty);
        }
    }

    private static final class WithEmpty extends DelegatingDeserializer {
        private final Object empty;

        WithEmpty(JsonDeserializer<?> delegate, Object empty) {
            super(delegate);
            this.empty = empty;
        }

        @Override
        protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
            return new WithEmpty(delegate, empty);
        }

        @Override
        public Object getEmptyValue(DeserializationContext context) {
            return empty;
        }
    }
}
