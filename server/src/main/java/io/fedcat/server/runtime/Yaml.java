package io.fedcat.server.runtime;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.ObjectCodec;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.constructor.SafeConstructor;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.reader.UnicodeReader;

/**
 * Reads one of the model's values from YAML, which JSON is too. SnakeYAML resolves the aliases that
 * Jackson's own YAML parser would pass on as text. A scalar is read as its place asks: where a string belongs,
 * {@code no}, {@code 010} and {@code 1e3} are that text.
 */
public final class Yaml {
    /** A few aliases can stand for billions of values, or for a value that contains itself. */
    private static final int MAX_VALUES = 3_000_000;

    private static final int MAX_DEPTH = 50;

    private static final Set<Tag> TAGS =
            Set.of(Tag.MAP, Tag.SEQ, Tag.STR, Tag.NULL, Tag.BOOL, Tag.INT, Tag.FLOAT, Tag.TIMESTAMP);

    /** Octal or in base 60 to YAML 1.1, and decimal or a string to YAML 1.2. */
    private static final Pattern AMBIGUOUS_NUMBER = Pattern.compile("[-+]?0[0-9_]+|.*:.*");

    private static final Pattern REST_OF_A_TYPE = Pattern.compile("\\d+\\s*\\)");

    private static final ObjectMapper MAPPER = Json.mapper(new JsonFactory()).addHandler(new SpelledValues());

    /** With a codec, Jackson would turn a {@link Spelled} value into an object whenever it buffers one. */
    private final TokenBuffer tokens = new TokenBuffer((ObjectCodec) null, false);

    private final Scalars scalars = new Scalars();
    private int values;

    private Yaml() {}

    /** @throws CatalogException saying where the input is wrong and how */
    public static <T> T read(byte[] input, Class<T> type) {
        Yaml yaml = new Yaml();
        try {
            yaml.write(onlyDocument(input), 0);
        } catch (MarkedYAMLException e) {
            // Its own message quotes the line, which may hold a secret.
            throw ErrorCode.MALFORMED.exception(
                    "expected well-formed input; found a mistake in line %s, column %s: %.300s",
                    e.getProblemMark().getLine() + 1, e.getProblemMark().getColumn() + 1, e.getProblem());
        } catch (YAMLException e) {
            throw ErrorCode.MALFORMED.exception(
                    "expected well-formed input in UTF-8; found a mistake: %.300s", e.getMessage());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Json.read(MAPPER, yaml.tokens::asParser, type);
    }

    private static Node onlyDocument(byte[] input) {
        LoaderOptions options = new LoaderOptions();
        options.setMaxAliasesForCollections(MAX_VALUES);
        options.setNestingDepthLimit(MAX_DEPTH);
        Node only = null;
        for (Node document :
                new org.yaml.snakeyaml.Yaml(options).composeAll(new UnicodeReader(new ByteArrayInputStream(input)))) {
            if (!document.getTag().equals(Tag.NULL)) {
                if (only != null) {
                    throw mistake(document, "expected one object; found more after it");
                }
                only = document;
            }
        }
        if (only == null) {
            throw ErrorCode.MALFORMED.exception("expected an object; found nothing");
        }
        return only;
    }

    private void write(Node node, int depth) throws IOException {
        count(node, depth);
        if (!TAGS.contains(node.getTag())) {
            throw mistake(
                    node,
                    "expected a plain value; found the tag '%.100s'. Quote a string that begins with '!'"
                            .formatted(node.getTag()));
        }
        if (node instanceof MappingNode mapping) {
            writeObject(mapping, depth);
        } else if (node instanceof SequenceNode sequence) {
            tokens.writeStartArray();
            for (Node item : sequence.getValue()) {
                write(item, depth + 1);
            }
            tokens.writeEndArray();
        } else {
            writeScalar((ScalarNode) node);
        }
    }

    private void writeObject(MappingNode mapping, int depth) throws IOException {
        tokens.writeStartObject();
        for (Map.Entry<String, Node> entry : entriesOf(mapping, depth).entrySet()) {
            tokens.writeFieldName(entry.getKey());
            write(entry.getValue(), depth + 1);
        }
        tokens.writeEndObject();
    }

    /** With those that a merge key adds. SnakeYAML's own merging never ends for an object that merges itself. */
    private Map<String, Node> entriesOf(MappingNode mapping, int depth) {
        Map<String, Node> entries = new LinkedHashMap<>();
        List<Node> merged = null;
        for (NodeTuple entry : mapping.getValue()) {
            count(entry.getKeyNode(), depth);
            Node value = entry.getValueNode();
            if (!(entry.getKeyNode() instanceof ScalarNode key)) {
                throw mistake(entry.getKeyNode(), "expected a string as a key; found something else");
            }
            if (mapping.getFlowStyle() == DumperOptions.FlowStyle.FLOW
                    && REST_OF_A_TYPE.matcher(key.getValue()).matches()) {
                throw mistake(key, "inside braces a comma ends a value. Quote a type such as \"decimal(10,2)\"");
            }
            boolean merges = key.getTag().equals(Tag.MERGE);
            if (merges ? merged != null : entries.put(key.getValue(), value) != null) {
                throw mistake(key, "expected each key once; found '%.200s' again".formatted(key.getValue()));
            }
            if (merges) {
                merged = value instanceof SequenceNode several ? several.getValue() : List.of(value);
            }
        }
        for (Node other : merged == null ? List.<Node>of() : merged) {
            count(other, depth);
            if (!(other instanceof MappingNode object)) {
                throw mistake(other, "expected an object to merge; found something else");
            }
            entriesOf(object, depth + 1).forEach(entries::putIfAbsent);
        }
        return entries;
    }

    private void count(Node node, int depth) {
        if (++values > MAX_VALUES || depth > MAX_DEPTH) {
            throw mistake(
                    node,
                    "expected at most %s values, %s deep; found aliases that stand for more"
                            .formatted(MAX_VALUES, MAX_DEPTH));
        }
    }

    private void writeScalar(ScalarNode scalar) throws IOException {
        String text = scalar.getValue();
        Object value = scalars.valueOf(scalar);
        if (value == null) {
            tokens.writeNull();
        } else if (value instanceof String) {
            tokens.writeString(text);
        } else if (!value.toString().equals(text) || value instanceof Double) {
            tokens.writeEmbeddedObject(new Spelled(text, value));
        } else if (value instanceof Boolean flag) {
            tokens.writeBoolean(flag);
        } else if (value instanceof BigInteger huge) {
            tokens.writeNumber(huge);
        } else {
            tokens.writeNumber(((Number) value).longValue());
        }
    }

    private static CatalogException mistake(Node node, String message) {
        return ErrorCode.MALFORMED.exception(
                "in line %s: %s", node.getStartMark().getLine() + 1, message);
    }

    private static final class Scalars extends SafeConstructor {
        Scalars() {
            super(new LoaderOptions());
        }

        /** Null, a boolean, a number or the text. */
        @Nullable
        Object valueOf(ScalarNode scalar) {
            String text = scalar.getValue();
            Tag tag = scalar.getTag();
            if (tag.equals(Tag.NULL)) {
                return null;
            }
            boolean number = tag.equals(Tag.INT) || tag.equals(Tag.FLOAT);
            try {
                return tag.equals(Tag.BOOL)
                                || (number && !AMBIGUOUS_NUMBER.matcher(text).matches())
                        ? constructObject(scalar)
                        : text;
            } catch (NumberFormatException onlyLooksLikeOne) {
                return text;
            }
        }
    }

    /** A number or a boolean that its value would spell otherwise. Where Jackson wants a string, it takes {@link #toString}. */
    private record Spelled(String text, Object value) {
        @Override
        public String toString() {
            return text;
        }
    }

    /** Gives Jackson a {@link Spelled} value where it wants no string. */
    private static final class SpelledValues extends DeserializationProblemHandler {
        @Override
        public Object handleUnexpectedToken(
                DeserializationContext context, JavaType wanted, JsonToken token, JsonParser parser, String message)
                throws IOException {
            return parser.getEmbeddedObject() instanceof Spelled spelled
                    ? context.readTreeAsValue(MAPPER.valueToTree(spelled.value()), wanted)
                    : NOT_HANDLED;
        }
    }
}
