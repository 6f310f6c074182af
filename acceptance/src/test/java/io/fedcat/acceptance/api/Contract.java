package io.fedcat.acceptance.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.networknt.schema.InputFormat;
import com.networknt.schema.SchemaLocation;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.dialect.Dialects;
import io.fedcat.acceptance.support.Answer;
import io.fedcat.acceptance.support.Call;
import io.fedcat.model.codec.Json;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.yaml.snakeyaml.Yaml;

/**
 * The OpenAPI file, as a judge of calls and answers. It is stricter than the file in one way: an object may have no key
 * that the file does not name, so that nothing goes undocumented.
 */
final class Contract {
    static final Path FILE = Path.of("..", "docs", "openapi.yaml");

    private static final String ADDRESS = "https://fedcat.invalid/openapi.json";
    private static final String JSON = "application/json";

    record Operation(String method, String path) {
        boolean matches(Call call) {
            return method.equals(call.method())
                    && pathPattern().matcher(URI.create(call.uri()).getPath()).matches();
        }

        /** No path has more than one parameter, which is group 1. */
        private Pattern pathPattern() {
            return Pattern.compile(path.replaceAll("\\{\\w+}", "([^/]+)"));
        }

        private String pointer() {
            return "/paths/" + escape(path) + "/" + method.toLowerCase(Locale.ROOT);
        }
    }

    private final JsonNode document;
    private final SchemaRegistry schemas;

    Contract() {
        // Jackson's own YAML reader does not follow aliases.
        try {
            document = new ObjectMapper().valueToTree(new Yaml().load(Files.readString(FILE)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        for (JsonNode schema : document.at("/components/schemas")) {
            if (schema.has("properties")) {
                ((ObjectNode) schema).put("additionalProperties", false);
            }
        }
        schemas = SchemaRegistry.withDialect(
                Dialects.getOpenApi31(), builder -> builder.schemas(Map.of(ADDRESS, document.toString())));
    }

    JsonNode at(String pointer) {
        return document.at(pointer);
    }

    List<Operation> operations() {
        return document.get("paths")
                .propertyStream()
                .flatMap(path -> path.getValue()
                        .propertyStream()
                        .map(method -> new Operation(method.getKey().toUpperCase(Locale.ROOT), path.getKey())))
                .toList();
    }

    /** Whether the file says that it needs no credential. */
    boolean isOpen(Operation operation) {
        return at(operation.pointer()).has("security")
                && at(operation.pointer() + "/security").isEmpty();
    }

    Operation operationOf(Call call) {
        return operations().stream()
                .filter(operation -> operation.matches(call))
                .findFirst()
                .orElseThrow(() -> new AssertionError("No operation in the file fits " + call));
    }

    void checkCall(Call call) {
        Operation operation = operationOf(call);
        Map<String, List<String>> query = new HashMap<>(new QueryStringDecoder(call.uri()).parameters());
        for (int i = 0; i < at(operation.pointer() + "/parameters").size(); i++) {
            String parameter = follow(operation.pointer() + "/parameters/" + i);
            String name = at(parameter + "/name").asText();
            List<String> values = switch (at(parameter + "/in").asText()) {
                case "query" -> query.containsKey(name) ? requireNonNull(query.remove(name)) : List.of();
                case "header" ->
                    Stream.ofNullable(call.headers().get(name.toLowerCase(Locale.ROOT)))
                            .toList();
                default ->
                    operation
                            .pathPattern()
                            .matcher(URI.create(call.uri()).getPath())
                            .results()
                            .map(path -> path.group(1))
                            .toList();
            };
            checkParameter(parameter, values);
        }
        assertThat(query).as("parameters that the file lacks in %s", call).isEmpty();
        if (at(operation.pointer()).has("requestBody")) {
            checkValue(operation.pointer() + "/requestBody/content/" + escape(JSON) + "/schema", call.body());
        }
    }

    void checkAnswer(Answer answer) {
        String response = follow(operationOf(answer.call()).pointer() + "/responses/" + answer.status());
        String mediaType = answer.header("content-type").orElse("").replaceFirst(";.*", "");
        String content = response + "/content/" + escape(mediaType);
        assertThat(at(content).isObject())
                .as("the file has this status, with the type '%s': %s", mediaType, answer)
                .isTrue();
        at(response + "/headers")
                .fieldNames()
                .forEachRemaining(name -> checkParameter(
                        follow(response + "/headers/" + name),
                        answer.response().headers().allValues(name)));
        if (mediaType.equals(JSON)) {
            checkValue(content + "/schema", answer.text());
        }
    }

    void checkValue(String schema, String json) {
        assertThat(schemas.getSchema(SchemaLocation.of(ADDRESS + "#"
                                + URLEncoder.encode(schema, UTF_8)
                                        .replace("%2F", "/")
                                        .replace("%7E", "~")))
                        .validate(json, InputFormat.JSON))
                .as("%s against %s", json, schema)
                .isEmpty();
    }

    /** Checks every example at or below a place in the file, and returns how many there are. */
    int checkExamples(String pointer) {
        JsonNode node = at(pointer);
        List<JsonNode> examples = new ArrayList<>(node.has("example") ? List.of(node.get("example")) : List.of());
        node.path("examples").forEach(example -> examples.add(example.has("value") ? example.get("value") : example));
        examples.forEach(example -> checkValue(node.has("schema") ? pointer + "/schema" : pointer, example.toString()));
        Stream<String> children = node.isArray()
                ? IntStream.range(0, node.size()).mapToObj(Integer::toString)
                : node.propertyStream().map(Map.Entry::getKey);
        return examples.size()
                + children.mapToInt(child -> checkExamples(pointer + "/" + escape(child)))
                        .sum();
    }

    private void checkParameter(String parameter, List<String> values) {
        if (values.isEmpty()) {
            assertThat(at(parameter + "/required").asBoolean())
                    .as("%s is missing, and required", parameter)
                    .isFalse();
            return;
        }
        String json = switch (at(follow(parameter + "/schema") + "/type").asText()) {
            case "array" -> new String(Json.write(values), UTF_8);
            case "integer" -> String.join(",", values);
            default -> TextNode.valueOf(String.join(",", values)).toString();
        };
        checkValue(parameter + "/schema", json);
    }

    private String follow(String pointer) {
        return at(pointer).has("$ref") ? at(pointer + "/$ref").asText().substring(1) : pointer;
    }

    private static String escape(String key) {
        return key.replace("/", "~1");
    }
}
