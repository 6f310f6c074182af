package io.fedcat.model.codec;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.exc.InputCoercionException;
import com.fasterxml.jackson.core.filter.FilteringParserDelegate;
import com.fasterxml.jackson.core.filter.JsonPointerBasedFilter;
import com.fasterxml.jackson.core.filter.TokenFilter;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import java.io.IOException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Says what was expected and what was found in bad input. Jackson's own messages speak of Java classes. */
final class JsonMistakes {
    private JsonMistakes() {}

    static CatalogException explain(IOException failure, Json.Tokens input) {
        if (!(failure instanceof JsonMappingException e)) {
            return ErrorCode.MALFORMED.exception("%s", badSyntax(failure));
        }
        String path = e.getPath().stream()
                .map(step -> step.getFieldName() == null ? "[" + step.getIndex() + "]" : "." + step.getFieldName())
                .collect(Collectors.joining("", "$", ""));
        return e.getCause() instanceof CatalogException invalid
                ? invalid.code()
                        .exception("at %.200s: %s", path, invalid.problem().message())
                : ErrorCode.MALFORMED.exception("at %.200s: %s", path, misfit(e, input));
    }

    private static String misfit(JsonMappingException e, Json.Tokens input) {
        if (e instanceof UnrecognizedPropertyException unknown) {
            return "expected one of the keys %s; found '%.200s'"
                    .formatted(unknown.getKnownPropertyIds(), unknown.getPropertyName());
        }
        if (e instanceof InvalidTypeIdException untyped) {
            Class<?> base = untyped.getBaseType().getRawClass();
            return "expected an object whose '%s' is one of %s; found %.200s"
                    .formatted(
                            base.getAnnotation(JsonTypeInfo.class).property(),
                            Arrays.stream(base.getAnnotation(JsonSubTypes.class).value())
                                    .map(JsonSubTypes.Type::name)
                                    .toList(),
                            untyped.getTypeId() == null ? "none" : "'" + untyped.getTypeId() + "'");
        }
        if (e instanceof MismatchedInputException mismatch) {
            return "expected %s; found %s".formatted(formOf(mismatch.getTargetType()), valueAt(e.getPath(), input));
        }
        if (e.getCause() instanceof InputCoercionException overflow) {
            return "expected %s; found %s".formatted(formOf(overflow.getTargetType()), valueAt(e.getPath(), input));
        }
        return badSyntax(e);
    }

    private static String badSyntax(IOException e) {
        return "expected well-formed input; found a mistake: %.300s"
                .formatted(e instanceof JsonProcessingException syntax ? syntax.getOriginalMessage() : e.getMessage());
    }

    private static String formOf(@Nullable Class<?> type) {
        if (type == null) {
            return "a value";
        } else if (type.isEnum()) {
            return "one of " + Arrays.toString(type.getEnumConstants());
        } else if (type == long.class || type == Long.class) {
            return "a 64-bit integer";
        } else if (type == int.class) {
            return "a 32-bit integer";
        } else if (type == boolean.class) {
            return "true or false";
        } else if (type == String.class) {
            return "a string";
        } else if (type.isArray() || Collection.class.isAssignableFrom(type)) {
            return "an array";
        }
        return Arrays.stream(type.getMethods())
                .filter(method -> method.isAnnotationPresent(JsonValue.class))
                .map(Method::getReturnType)
                .findFirst()
                .map(JsonMistakes::formOf)
                .orElse("an object");
    }

    /** Streams to the place, since a tree of hostile input could take many times the input's size. */
    private static String valueAt(List<JsonMappingException.Reference> path, Json.Tokens input) {
        JsonPointer pointer = JsonPointer.empty();
        for (JsonMappingException.Reference step : path) {
            pointer = step.getFieldName() == null
                    ? pointer.appendIndex(step.getIndex())
                    : pointer.appendProperty(step.getFieldName());
        }
        TokenFilter filter = path.isEmpty() ? TokenFilter.INCLUDE_ALL : new JsonPointerBasedFilter(pointer);
        try (JsonParser parser =
                new FilteringParserDelegate(input.open(), filter, TokenFilter.Inclusion.ONLY_INCLUDE_ALL, false)) {
            JsonToken token = parser.nextToken();
            if (token == null) {
                return "nothing";
            }
            return switch (token) {
                case START_OBJECT -> "an object";
                case START_ARRAY -> "an array";
                case VALUE_STRING -> "the string '%.200s'".formatted(parser.getText());
                case VALUE_EMBEDDED_OBJECT -> "%.200s".formatted(parser.getEmbeddedObject());
                default -> "%.200s".formatted(parser.getText());
            };
        } catch (IOException brokenLaterOn) {
            return "nothing";
        }
    }
}
