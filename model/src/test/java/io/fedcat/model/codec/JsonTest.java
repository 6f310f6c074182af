package io.fedcat.model.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.Correct;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.Edit;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.Seal;
import io.fedcat.model.change.SetMovePolicy;
import io.fedcat.model.change.SetProgress;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.Submission;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import io.fedcat.model.table.TimeSpan;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonTest {
    private static final TableName TABLE = TableName.parse("a.b");
    private static final ColumnType LONG = ColumnType.parse("long");

    @Test
    void everyChangeSurvivesTheRoundTrip() {
        List<LaneRange> ranges = List.of(LaneRange.of(0, 0, 5), new LaneRange(1, 2, 3, 4));
        Commit commit = Commit.of(
                "me",
                new CreateTable(
                        TABLE,
                        List.of(new ColumnSpec("id", ColumnType.decimal(9, 2), true)),
                        List.of(
                                SourceSpec.files("files", "/f"),
                                SourceSpec.log("log", "/l", 2).startingAt(LaneVector.of(0, 9)))),
                new Publish(TABLE, "log", 1, 0, ranges),
                new Correct(TABLE, "rows", 1, 2, 0, 4, 5, List.of(3L)),
                new Seal(TABLE, "rows", 1, 0, 3),
                new HandOff(TABLE, "log", 1, 2, ranges, new Destination.ToFiles("files", "t1-a", 6)),
                new HandOff(TABLE, "log", 1, 2, ranges, new Destination.ToRows("rows", 2, ranges)),
                new HandOff(TABLE, "log", 1, 2, ranges, new Destination.Nowhere()),
                new Edit(TABLE, "files", 1, 2, 3, 4, List.of("t1-a"), new DeadFile("t1-b", 5), "t1-m", 6, true, null),
                new Fold(TABLE, "files", 1, 2, null, List.of(), 3, "t1-m"),
                new Fold(TABLE, "files", 1, 2, 0L, List.of("t1-a"), 3, "t1-m"),
                new Alter(
                        TABLE,
                        1,
                        List.of(
                                new SchemaEdit.Add("x", LONG),
                                new SchemaEdit.Rename("x", "y"),
                                new SchemaEdit.Widen("y", LONG),
                                new SchemaEdit.Remap("y", "log", "z"),
                                new SchemaEdit.Drop("y"))),
                new AttachSource(
                        TABLE,
                        1,
                        new SourceSpec(
                                "old",
                                SourceKind.FILES,
                                "/o",
                                0,
                                LaneVector.EMPTY,
                                new SourceSpec.ExistingSnapshot(-4, "m"),
                                7,
                                Map.of("id", "7"))),
                new AddLanes(TABLE, 1, "log", 2, LaneVector.zeros(3)),
                new DetachSource(TABLE, 1, "old"),
                new RelocateSource(TABLE, 1, "log", "kafka://b/events"),
                new SetMovePolicy(TABLE, 1, "log", new MovePolicy("files", TimeSpan.ZERO, new TimeSpan(90_000))),
                new SetMovePolicy(TABLE, 1, "log", null),
                new SetProgress(TABLE, 1, "job", 0, 7, ""),
                new SetProgress(TABLE, 1, "job", 7, 0, null),
                new DropTable(TABLE, 1));

        assertThat(Json.read(Json.write(commit), Commit.class)).isEqualTo(commit);
        Submission sent = Submission.of(RequestId.random(7), commit);
        assertThat(Submission.decode(sent.bytes())).usingRecursiveComparison().isEqualTo(sent);
    }

    @Test
    void whatIsOmittableIsLeftOutAndReadBackAsEmpty() {
        AcquireClaim request = new AcquireClaim(TABLE, "log", ClaimKind.MOVE, LaneSet.NONE, "me", 5, false);
        String json = """
                {"table":"a.b","source":"log","kind":"move","holder":"me","ttl_ms":5}""";

        assertThat(new String(Json.write(request), UTF_8)).isEqualTo(json);
        assertThat(Json.read(json.getBytes(UTF_8), AcquireClaim.class)).isEqualTo(request);
    }

    @Test
    void outcomesKeepTheirTypes() {
        for (Outcome<?> outcome : List.of(
                new Outcome.Saved<>(new Receipt.Released()),
                new Outcome.Saved<>(new Receipt.Committed(3)),
                new Outcome.Refused<>(ErrorCode.CLAIM_ENDED, "no"),
                new Outcome.Unknown<>(RequestId.random(4), true, "old"))) {
            assertThat((Object) Json.readReply(Json.write(outcome), Outcome.class))
                    .isEqualTo(outcome);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {                                                                                  | well-formed
            null                                                                               | found null
            {'author':'me'}                                                                    | changes
            {'author':null,'changes':[]}                                                       | author
            {'author':'me','changes':[null]}                                                   | $.changes[0]
            {'author':'me','changes':[]}                                                       | found none
            {'author':'me','changes':[{'type':'drop_table','table':'a.b'}]}                    | schema_id
            {'author':'me','changes':[{'type':'drop_table','table':'a.b','schema_id':null}]}   | schema_id
            {'author':'me','changes':[{'type':'drop_table','table':'a.b','schema_id':1.5}]}    | schema_id
            {'author':'me','changes':[{'type':'drop_table','table':'a.b','schema_id':1,'x':1}]}| found 'x'
            {'author':'me','changes':[{'type':'drop_table','table':'../b','schema_id':1}]}     | a namespace
            {'author':'me','changes':[{'type':'burn'}]}                                        | hand_off
            {'author':'me','changes':[7]}                                                      | whose 'type' is one of
            {'author':'me','changes':{}}                                                       | expected an array; found an object
            {'changes':[{'schema_id':'1','table':'a.b','type':'drop_table'}],'author':'me'}    | integer; found the string '1'
            {'author':'me','changes':[{'type':'drop_table','table':[],'schema_id':1}]}         | expected a string; found an array
            {'author':'me','changes':[{'type':'drop_table','table':'a.b','schema_id':1}]} 7    | found more
            """)
    void badInputSaysWhatIsWrong(String json, String hint) {
        assertThatThrownBy(() -> Json.read(json.replace('\'', '"').getBytes(UTF_8), Commit.class))
                .isInstanceOfSatisfying(
                        CatalogException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.MALFORMED))
                .hasMessageContainingAll("expected", "found", hint)
                .hasMessageNotContaining("io.fedcat");
    }
}
