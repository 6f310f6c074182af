package io.fedcat.acceptance.api;

import static io.fedcat.acceptance.support.Checks.assertFails;
import static io.fedcat.acceptance.support.Events.FILES;
import static io.fedcat.acceptance.support.Events.LOG;
import static io.fedcat.model.claim.ClaimKind.MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.fedcat.acceptance.support.Answer;
import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.Headers;
import io.fedcat.model.Limits;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.Seal;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.ClaimList;
import io.fedcat.model.report.PinList;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 8: bad input gets a stable code and a message that helps, changes nothing, and stops no node. */
class BadInputIT {
    @RegisterExtension
    static final Testbed TESTBED = new Testbed();

    private static final Contract CONTRACT = new Contract();
    private static final TableName TABLE = Events.NAME;
    private static final TableName MISSING = TableName.parse("no.such");

    private static LocalCluster cluster;
    private static Events events;
    private static long writer;
    private static long mover;
    private static List<Object> untouched;

    @BeforeAll
    static void start() {
        cluster = TESTBED.cluster(3);
        events = Events.create(TESTBED.client(cluster), TABLE, 2);
        writer = events.fillLog(100);
        mover = events.claim(LOG, MOVE);
        events.save(events.handOff(mover, 0, 0, 60));
        untouched = stateOf(cluster.node(0));
    }

    @AfterEach
    void nothingHasChangedAndEveryNodeServes() {
        assertThat(cluster.nodes()).allSatisfy(node -> assertThat(stateOf(node)).isEqualTo(untouched));
    }

    static Stream<Arguments> changesThatDoNotFit() {
        long schema = events.firstSchemaId();
        List<LaneRange> overlapping = List.of(LaneRange.of(0, 60, 80), LaneRange.of(0, 70, 90));
        List<LaneRange> next = List.of(LaneRange.of(0, 60, 80));
        SourceSpec namesNoColumn = new SourceSpec(
                "more",
                SourceKind.LOG,
                "/more",
                1,
                LaneVector.EMPTY,
                null,
                0,
                Map.of("event_id", "id", "weight", "kg", "seen_in", "at"));
        return Stream.of(
                arguments(ErrorCode.UNKNOWN_TABLE, "no.such", new Publish(MISSING, LOG, writer, 0, next)),
                arguments(ErrorCode.UNKNOWN_TABLE, "no.such", new DropTable(MISSING, schema)),
                arguments(ErrorCode.UNKNOWN_SOURCE, "tape", new DetachSource(TABLE, schema, "tape")),
                arguments(ErrorCode.UNKNOWN_LANE, "2147483647", events.publish(writer, Integer.MAX_VALUE, 0, 1)),
                arguments(ErrorCode.UNKNOWN_COLUMN, "colour", events.alter(new SchemaEdit.Drop("colour"))),
                arguments(ErrorCode.TABLE_EXISTS, TABLE.toString(), Events.definition(TABLE, 1)),
                arguments(ErrorCode.SOURCE_EXISTS, LOG, new AttachSource(TABLE, schema, SourceSpec.log(LOG, "/l", 1))),
                arguments(ErrorCode.COLUMN_EXISTS, "weight", events.addColumn("WEIGHT")),
                arguments(ErrorCode.SOURCE_NOT_EMPTY, LOG, new DetachSource(TABLE, schema, LOG)),
                arguments(ErrorCode.WRONG_SOURCE_KIND, LOG, new Seal(TABLE, LOG, mover, 0, 70)),
                arguments(ErrorCode.CLAIM_ENDED, "999", events.publish(999, 0, 100, 101)),
                arguments(ErrorCode.CLAIM_MISMATCH, "move", events.publish(mover, 0, 100, 101)),
                arguments(ErrorCode.BACKWARD_RANGE, "90", events.publish(writer, 0, 100, 90)),
                arguments(
                        ErrorCode.OVERLAPPING_RANGES,
                        "lane 0",
                        new HandOff(TABLE, LOG, mover, schema, overlapping, new Destination.Nowhere())),
                arguments(ErrorCode.BOUND_BEHIND, "60", events.handOff(mover, 0, 50, 70)),
                arguments(ErrorCode.BOUND_AHEAD, "100", events.handOff(mover, 0, 60, Long.MAX_VALUE)),
                arguments(
                        ErrorCode.FOREIGN_FILE,
                        "stray",
                        new HandOff(TABLE, LOG, mover, schema, next, new Destination.ToFiles(FILES, "stray", 20))),
                arguments(ErrorCode.SCHEMA_CHANGED, "999", new DropTable(TABLE, 999)),
                arguments(
                        ErrorCode.NARROWING_TYPE,
                        "int",
                        events.alter(new SchemaEdit.Widen("event_id", ColumnType.parse("int")))),
                arguments(
                        ErrorCode.NARROWING_TYPE,
                        "decimal(8,2)",
                        events.alter(new SchemaEdit.Widen("weight", ColumnType.decimal(8, 2)))),
                arguments(ErrorCode.BAD_MAPPING, "seen_in", new AttachSource(TABLE, schema, namesNoColumn)),
                arguments(ErrorCode.BAD_SCHEMA, "event_id", events.alter(new SchemaEdit.Drop("event_id"))));
    }

    @ParameterizedTest(name = "{0} {1}")
    @MethodSource("changesThatDoNotFit")
    void aChangeThatDoesNotFitIsRefusedWithTheGoodChangeBeforeIt(ErrorCode code, String hint, Change change) {
        assertRejected(Call.post(Commit.of("ana", events.publish(writer, 1, 100, 101), change)), 409, code, hint);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            /v1/commits        | ``                                                                | nothing
            /v1/commits        | {'author':                                                        | end-of-input
            /v1/commits        | null                                                              | null
            /v1/commits        | []                                                                | array
            /v1/commits        | {'author':'a'}                                                    | changes
            /v1/commits        | {'author':'a','changes':[]}                                       | none
            /v1/commits        | {'author':'a','changes':[null]}                                   | $.changes[0]
            /v1/commits        | {'author':'a','changes':[{'type':'burn'}]}                        | hand_off
            /v1/commits        | {'author':'a','changes':[{'type':'drop_table','table':'../b','schema_id':1}]} | namespace
            /v1/commits        | {'author':'a','changes':[{'type':'create_table','table':'a.b','columns':[{'name':'c','type':'blob'}]}]} | blob
            /v1/claims         | {'table':'a.b','source':'s','kind':'own','holder':'h','ttl_ms':1} | own
            /v1/claims         | {'table':'a.b','source':'s','kind':'move','holder':'h','ttl_ms':0} | ttl_ms
            /v1/claims         | {'table':'a.b','source':'s','kind':'move','lanes':'9-1','holder':'h','ttl_ms':1} | lane
            /v1/claims/release | {'token':'1'}                                                     | token
            /v1/claims/release | {'token':1.5}                                                     | 1.5
            /v1/claims/release | {'token':99999999999999999999}                                    | 99999999999999999999
            /v1/claims/release | {'token':1,'token':2}                                             | token
            /v1/claims/release | {'token':1,'forse':true}                                          | forse
            /v1/claims/release | {'token':1} {'token':2}                                           | more
            /v1/pins           | {'name':'\\u0000','holder':'h','ttl_ms':1}                        | control
            /v1/pins           | {'name':'\\ud800','holder':'h','ttl_ms':1}                        | broken
            """)
    void aMalformedBodyIsRejected(String path, String json, String hint) {
        assertRejected(Call.post(path, json.replace('\'', '"')), 400, ErrorCode.MALFORMED, hint);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET | /v1/tables/events/cut                                          | events
            GET | /v1/cut                                                        | table
            GET | /v1/cut?table=a.b&table=a.b                                    | twice
            GET | /v1/cut?table=a.b@soon                                         | soon
            GET | /v1/tables?limit=0                                             | 1000
            GET | /v1/tables?limit=many                                          | many
            GET | /v1/tables?namespace=a-b                                       | a-b
            GET | /v1/tables/tidewater.shipment_events/history?after=-1          | -1
            GET | /v1/tables/tidewater.shipment_events/history?after=1&before=2  | before
            GET | /v1/tables/tidewater.shipment_events/history?after=1&wait_ms=60001 | 60000
            PUT | /v1/voters/n9                                                  | name@host
            """)
    void aMalformedParameterIsRejected(String method, String uri, String hint) {
        assertRejected(Call.of(method, uri), 400, ErrorCode.MALFORMED, hint);
    }

    @ParameterizedTest
    @ValueSource(strings = {"no-clock", "5", "999999999999999999-from-the-future"})
    void aBadRequestIdIsRejected(String id) {
        Call good = Call.post(Commit.of("ana", events.publish(writer, 1, 100, 101)));
        assertRejected(good.with(Headers.REQUEST_ID, id), 400, ErrorCode.MALFORMED, id);
    }

    @Test
    void whatIsOversizedIsRejected() {
        String drop = "{\"type\":\"drop_table\",\"table\":\"a.b\",\"schema_id\":1}";
        String changes = String.join(",", Collections.nCopies(Limits.CHANGES_PER_COMMIT + 1, drop));
        String tables = IntStream.rangeClosed(0, Limits.TABLES_PER_CUT)
                .mapToObj(i -> "table=a.t" + i)
                .collect(Collectors.joining("&"));

        assertRejected(
                Call.post("/v1/commits", " ".repeat(Limits.REQUEST_BYTES + 1)), 413, ErrorCode.TOO_LARGE, "4194304");
        assertRejected(
                Call.post("/v1/commits", "{\"author\":\"a\",\"changes\":[" + changes + "]}"),
                413,
                ErrorCode.TOO_LARGE,
                "1025");
        assertRejected(Call.get("/v1/cut?" + tables), 413, ErrorCode.TOO_LARGE, "129");
        assertRejected(
                Call.post("/v1/commits", "{\"changes\":[{\"x\":" + "[".repeat(1_000_000)),
                400,
                ErrorCode.MALFORMED,
                "1000");
    }

    @Test
    void theLargestCutThatMayBeAskedForIsNotTooLarge() {
        List<TableName> longest = IntStream.range(0, Limits.TABLES_PER_CUT)
                .mapToObj(i ->
                        new TableName("n".repeat(Limits.NAME_LENGTH), "t".repeat(Limits.NAME_LENGTH - 3) + (100 + i)))
                .toList();
        assertFails(events.client().cut(longest), ErrorCode.UNKNOWN_TABLE);
    }

    @Test
    void whatDoesNotExistIsNotFound() {
        assertRejected(Call.get("/v1/tables/no.such/cut"), 404, ErrorCode.UNKNOWN_TABLE, "no.such");
        assertRejected(Call.get("/v1/tables/" + TABLE + "/cut?pin=never"), 404, ErrorCode.UNKNOWN_PIN, "never");
        for (Call call : List.of(Call.get("/v2/cut"), Call.get("/v1/commits"), Call.of("DELETE", "/v1/clock"))) {
            Answer answer = new Http(cluster.node(0)).ask(call);
            assertThat(answer.status()).isEqualTo(404);
            assertThat(answer.problem().code()).isEqualTo(ErrorCode.UNKNOWN_ROUTE);
        }
    }

    private static void assertRejected(Call call, int status, ErrorCode code, String hint) {
        for (LocalNode node : cluster.nodes()) {
            Answer answer = new Http(node).ask(call);
            assertThat(answer.status()).as("%s", answer).isEqualTo(status);
            assertThat(answer.problem().code()).as("%s", answer).isEqualTo(code);
            assertThat(answer.problem().message())
                    .contains("expected", "found")
                    .containsIgnoringCase(hint)
                    .doesNotContain("io.fedcat", "java.")
                    .hasSizeLessThan(1000);
            CONTRACT.checkAnswer(answer);
        }
    }

    private static List<Object> stateOf(LocalNode node) {
        Http api = new Http(node);
        return List.of(
                api.cut(TABLE),
                api.ask(Call.get("/v1/tables/" + TABLE + "/claims"))
                        .as(ClaimList.class)
                        .claims(),
                api.ask(Call.get("/v1/pins")).as(PinList.class).pins());
    }
}
