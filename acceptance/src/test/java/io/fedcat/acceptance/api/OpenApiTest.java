package io.fedcat.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.fedcat.acceptance.support.Call;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.RequestKind;
import io.fedcat.server.http.Route;
import io.fedcat.server.security.RouteAccess;
import io.swagger.v3.parser.OpenAPIV3Parser;
import java.io.IOException;
import java.nio.file.Files;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The OpenAPI file agrees with itself and with the code. {@link OpenApiIT} holds a running cluster to it. */
class OpenApiTest {
    private final Contract contract = new Contract();

    @Test
    void theFileIsValidOpenApi() throws IOException {
        assertThat(new OpenAPIV3Parser()
                        .readContents(Files.readString(Contract.FILE))
                        .getMessages())
                .isEmpty();
    }

    @Test
    void everyExampleFitsItsSchema() {
        assertThat(contract.checkExamples("")).isPositive();
    }

    @Test
    void itsOperationsAreTheServersRoutes() {
        Stream<Contract.Operation> routes =
                Stream.of(Route.values()).map(route -> new Contract.Operation(route.method(), route.path()));
        Stream<Contract.Operation> requests =
                Stream.of(RequestKind.values()).map(kind -> new Contract.Operation("POST", kind.path()));

        assertThat(contract.operations())
                .containsExactlyInAnyOrderElementsOf(
                        Stream.concat(routes, requests).toList());
    }

    @Test
    void onlyTheConsolesFilesAndTheProbesAreOpenToStrangers() {
        assertThat(contract.operations().stream().filter(contract::isOpen).map(Contract.Operation::path))
                .containsExactlyInAnyOrder("/", "/console/{file}", "/healthz", "/readyz")
                .containsExactlyInAnyOrderElementsOf(Stream.of(Route.values())
                        .filter(route -> route.need() == RouteAccess.NOTHING)
                        .map(Route::path)
                        .toList());
    }

    @Test
    void itsErrorCodesAndTheirStatusesAreThoseOfTheModel() {
        assertThat(contract.at("/components/schemas/ErrorCode/oneOf")
                        .valueStream()
                        .map(code -> code.get("const").asText() + " "
                                + code.get("description").asText().substring(0, 3)))
                .containsExactlyInAnyOrderElementsOf(Stream.of(ErrorCode.values())
                        .map(code -> code.label() + " " + code.httpStatus())
                        .toList());
    }

    @Test
    void itsRolesAreThoseOfTheModel() {
        assertThat(contract.at("/components/schemas/NodeStatus/properties/role/enum")
                        .valueStream()
                        .map(JsonNode::asText))
                .containsExactlyElementsOf(Stream.of(NodeStatus.Role.values())
                        .map(Object::toString)
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'author':'a','changes':[]}",
                "{'author':'a','changes':[{'type':'drop_table','table':'a.b'}]}",
                "{'author':'a','changes':[{'type':'drop_table','table':'a.b','schema_id':'1'}]}",
                "{'author':'a','changes':[{'type':'drop_table','table':'a.b','schema_id':1,'extra':1}]}"
            })
    void theJudgeRejectsWhatTheFileDoesNotAllow(String commit) {
        assertThatThrownBy(() -> contract.checkCall(Call.post("/v1/commits", commit.replace('\'', '"'))))
                .isInstanceOf(AssertionError.class);
    }
}
