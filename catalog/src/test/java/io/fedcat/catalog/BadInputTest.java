package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static io.fedcat.catalog.Fixture.add;
import static io.fedcat.catalog.Fixture.assertRefused;
import static io.fedcat.catalog.Fixture.widen;
import static io.fedcat.model.claim.ClaimKind.MOVE;
import static io.fedcat.model.claim.ClaimKind.WRITE;
import static io.fedcat.model.error.ErrorCode.BACKWARD_RANGE;
import static io.fedcat.model.error.ErrorCode.BAD_MAPPING;
import static io.fedcat.model.error.ErrorCode.BAD_SCHEMA;
import static io.fedcat.model.error.ErrorCode.BOUND_BEHIND;
import static io.fedcat.model.error.ErrorCode.COLUMN_EXISTS;
import static io.fedcat.model.error.ErrorCode.NARROWING_TYPE;
import static io.fedcat.model.error.ErrorCode.OVERLAPPING_RANGES;
import static io.fedcat.model.error.ErrorCode.SOURCE_EXISTS;
import static io.fedcat.model.error.ErrorCode.SOURCE_NOT_EMPTY;
import static io.fedcat.model.error.ErrorCode.TABLE_EXISTS;
import static io.fedcat.model.error.ErrorCode.TOO_LARGE;
import static io.fedcat.model.error.ErrorCode.UNKNOWN_COLUMN;
import static io.fedcat.model.error.ErrorCode.UNKNOWN_LANE;
import static io.fedcat.model.error.ErrorCode.UNKNOWN_SOURCE;
import static io.fedcat.model.error.ErrorCode.UNKNOWN_TABLE;
import static io.fedcat.model.error.ErrorCode.WRONG_SOURCE_KIND;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.catalog.tables.TableState;
import io.fedcat.model.Limits;
import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.CreateTable;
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
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each is refused with its code and a message of what was expected and found, and changes nothing. */
class BadInputTest {
    private static final TableName FRESH = TableName.parse("tidewater.fresh");

    private final Fixture f = new Fixture();

    @Test
    void aCommitWhoseResultBreaksAnInvariantIsRefused() {
        Fixture flawed = new Fixture();
        State state = flawed.catalog.state();
        TableState sound = state.tables().get(Fixture.EVENTS);
        TableState withoutIds = sound.with(sound.table(), 0);
        flawed.catalog = new Catalog(
                state.with(state.tables().changed(Fixture.EVENTS, sound, withoutIds, state.version(), state.level())));

        flawed.refuse(
                ErrorCode.INTERNAL, new DetachSource(Fixture.EVENTS, flawed.schemaId(), "rows"), "a bug in fedcat");

        flawed.save(Fixture.create(TableName.parse("other.events"), 1));
    }

    @Test
    void namesThatDoNotExist() {
        f.refuse(UNKNOWN_TABLE, new DropTable(FRESH, 1), "tidewater.fresh");
        f.refuse(UNKNOWN_SOURCE, new DetachSource(EVENTS, f.schemaId(), "lake"), "[log, rows, files]");
        f.refuse(UNKNOWN_COLUMN, f.alter(new SchemaEdit.Drop("colour")), "colour");
        f.refuse(UNKNOWN_LANE, publish("log", LaneRange.of(4, 0, 1)), "0 to 3");
        assertRefused(f.acquire("log", WRITE, "2-4", false), UNKNOWN_LANE);
        assertRefused(f.acquire("files", WRITE, "0", false), UNKNOWN_LANE);
        assertThatThrownBy(() -> f.catalog.cut(List.of(EVENTS, FRESH))).hasMessageStartingWith("unknown_table");
    }

    @Test
    void namesThatAreTaken() {
        f.refuse(TABLE_EXISTS, Fixture.create(EVENTS, 1));
        f.refuse(COLUMN_EXISTS, f.alter(add("WEIGHT")));
        f.refuse(COLUMN_EXISTS, f.alter(new SchemaEdit.Rename("price", "Weight")));
        f.refuse(SOURCE_EXISTS, attach(SourceSpec.log("log", "/other", 1)));
        f.refuse(SOURCE_EXISTS, attach(SourceSpec.log("other", "/log", 1)));
    }

    @Test
    void backwardAndOverlappingRanges() {
        f.refuse(BACKWARD_RANGE, publish("log", LaneRange.of(0, 5, 4)), "5 to 4");
        f.refuse(OVERLAPPING_RANGES, publish("log", LaneRange.of(1, 0, 5), LaneRange.of(1, 3, 9)), "lane 1");
        f.refuse(BOUND_BEHIND, new AddLanes(EVENTS, f.schemaId(), "log", 3, LaneVector.of(0)));
    }

    @Test
    void theWrongKindOfSource() {
        long mover = f.claim("rows", MOVE);
        List<LaneRange> nothing = List.of(LaneRange.of(0, 0, 0));

        f.refuse(WRONG_SOURCE_KIND, publish("files", LaneRange.of(0, 0, 1)));
        f.refuse(WRONG_SOURCE_KIND, new Seal(EVENTS, "log", f.claim("log", MOVE), 0, 0));
        f.refuse(
                WRONG_SOURCE_KIND,
                new HandOff(EVENTS, "rows", mover, 1, nothing, new Destination.ToFiles("log", "t1-a", 0)));
        f.refuse(
                WRONG_SOURCE_KIND,
                new HandOff(EVENTS, "rows", mover, 1, nothing, new Destination.ToRows("rows", 1, nothing)));
        assertRefused(f.acquire("files", MOVE, "", false), WRONG_SOURCE_KIND);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"id|int", "id|long", "pallets|string", "price|decimal(8,2)", "price|decimal(12,3)"})
    void aTypeThatIsNotWider(String column, String type) {
        f.refuse(NARROWING_TYPE, f.alter(widen(column, type)), column, type);
    }

    @Test
    void aSchemaWithoutItsKeyOrWithoutColumns() {
        long version = f.save(new CreateTable(FRESH, Fixture.COLUMNS.subList(1, 2), List.of()));

        f.refuse(BAD_SCHEMA, f.alter(new SchemaEdit.Drop("id")));
        f.refuse(BAD_SCHEMA, new Alter(FRESH, version, List.of(new SchemaEdit.Drop("pallets"))));
    }

    @Test
    void aMappingThatDoesNotMatchTheColumns() {
        Map<String, String> mapping = new HashMap<>(Map.of("id", "k", "pallets", "p", "weight", "w"));
        for (String unusable :
                List.of("epoch_millis(eur)", "epoch_ms(eur)", "record_header()", "record_timestamp(x)")) {
            mapping.put("price", unusable);
            f.refuse(BAD_MAPPING, attachLog(mapping), unusable);
        }
        mapping.put("price", "p");
        f.refuse(BAD_MAPPING, attachLog(mapping), "another column");
        mapping.putAll(Map.of("price", "eur", "colour", "c"));
        f.refuse(BAD_MAPPING, attachLog(mapping), "unknown column 'colour'");
        mapping.remove("colour");
        f.save(attachLog(mapping));
    }

    @ParameterizedTest
    @CsvSource({"rows,c1", "rows,C5", "files,5", "files,weight", "files,03"})
    void aFieldThatIsOrCouldBecomeAnotherColumns(String source, String field) {
        f.refuse(BAD_MAPPING, f.alter(new SchemaEdit.Remap("weight", source, field)), field);
    }

    @Test
    void detachingASourceThatShowsRows() {
        f.publish("log", 0, 1);
        f.refuse(SOURCE_NOT_EMPTY, new DetachSource(EVENTS, f.schemaId(), "log"));
        f.save(f.copy("log", 0, 1));
        f.refuse(SOURCE_NOT_EMPTY, new DetachSource(EVENTS, f.schemaId(), "files"));
    }

    @Test
    void aRowStoreUnderTheNameOfADetachedOne() {
        f.save(new DetachSource(EVENTS, f.schemaId(), "rows"));
        f.save(f.alter(Fixture.add("port")));
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));
        f.refuse(SOURCE_EXISTS, attach(SourceSpec.rows("rows", "/rows", 4)), "'rows', which was detached");

        for (int i = 1; i < Limits.ROW_STORES_EVER; i++) {
            f.save(attach(SourceSpec.rows("rows" + i, "/rows", 4)));
            f.save(new DetachSource(EVENTS, f.schemaId(), "rows" + i));
        }
        f.refuse(TOO_LARGE, attach(SourceSpec.rows("one_more", "/rows", 4)), "row stores");

        f.save(new DropTable(EVENTS, f.schemaId()), Fixture.create(EVENTS, 4));
    }

    @Test
    void growingPastALimit() {
        f.refuse(TOO_LARGE, new AddLanes(EVENTS, f.schemaId(), "log", 4, LaneVector.zeros(Limits.LANES_PER_SOURCE)));
        for (int i = 3; i < Limits.SOURCES_PER_TABLE; i++) {
            f.save(attach(SourceSpec.log("log" + i, "/log" + i, Limits.LANES_PER_SOURCE)));
        }
        f.refuse(TOO_LARGE, attach(SourceSpec.files("more", "/more")), "sources");

        // Columns that are added together share a mark, but each later mark takes 8 bytes a lane.
        f.save(f.alter(IntStream.range(0, 256).mapToObj(i -> add("c" + i)).toArray(SchemaEdit[]::new)));
        for (int end = 1; end <= 6; end++) {
            for (int i = 3; i < Limits.SOURCES_PER_TABLE; i++) {
                f.publish("log" + i, 0, end);
            }
            if (end < 6) {
                f.save(f.alter(add("at" + end)));
            }
        }
        f.refuse(TOO_LARGE, f.alter(add("one_more")), "mappings and lanes");
    }

    @Test
    void aSmallRequestForGigabytesOfLanes() {
        List<SourceSpec> sources = IntStream.range(0, Limits.SOURCES_PER_TABLE)
                .mapToObj(i -> SourceSpec.rows("rows" + i, "/rows" + i, Limits.LANES_PER_SOURCE))
                .toList();
        List<Change> creates = IntStream.range(0, Limits.CHANGES_PER_COMMIT)
                .<Change>mapToObj(i -> new CreateTable(new TableName("huge", "t" + i), Fixture.COLUMNS, sources))
                .toList();

        assertRefused(f.submit(new Commit("tester", creates)), TOO_LARGE, "changes[2]");
    }

    private Publish publish(String source, LaneRange... ranges) {
        return new Publish(EVENTS, source, f.claim(source, WRITE), f.schemaId(), List.of(ranges));
    }

    private AttachSource attach(SourceSpec source) {
        return new AttachSource(EVENTS, f.schemaId(), source);
    }

    private AttachSource attachLog(Map<String, String> mapping) {
        return attach(new SourceSpec("second", SourceKind.LOG, "/second", 1, LaneVector.EMPTY, null, 0, mapping));
    }
}
