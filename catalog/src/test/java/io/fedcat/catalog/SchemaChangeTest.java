package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static io.fedcat.catalog.Fixture.add;
import static io.fedcat.catalog.Fixture.assertRefused;
import static io.fedcat.catalog.Fixture.widen;
import static io.fedcat.model.claim.ClaimKind.MOVE;
import static io.fedcat.model.claim.ClaimKind.WRITE;
import static io.fedcat.model.error.ErrorCode.BAD_MAPPING;
import static io.fedcat.model.error.ErrorCode.SCHEMA_CHANGED;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Correct;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.MarkChain;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule 3: work under an older schema is saved only if it reads the same under the current one. */
class SchemaChangeTest {
    private final Fixture f = new Fixture();

    @BeforeEach
    void publishSomeRows() {
        f.publish("log", 0, 10);
        f.publish("rows", 0, 10);
    }

    @Test
    void addRenameDropAndWidenAbortNoWork() {
        List<Change> inFlight =
                List.of(f.copy("log", 0, 10), f.copy("rows", 0, 5), f.correction(0, 7L), f.publication("rows", 1, 3));

        f.save(f.alter(add("note"), new SchemaEdit.Rename("id", "event_id"), new SchemaEdit.Drop("weight")));
        f.save(f.alter(widen("pallets", "long"), widen("price", "decimal(12,2)"), add("weight")));

        inFlight.forEach(f::save);
    }

    @Test
    void anAddedInnerFieldRefusesEarlierWorkAndNoInnerIdIsGivenTwice() {
        f.save(f.alter(new SchemaEdit.Add("route", ColumnType.parse("struct<a: int>")), add("note")));
        List<Change> inFlight = List.of(f.copy("log", 0, 10), f.copy("rows", 0, 5), f.correction(0, 7L));

        f.save(f.alter(widen("route", "struct<a: int, b: int>")));
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));

        inFlight.forEach(work -> f.refuse(SCHEMA_CHANGED, work, "'route'"));
        f.refuse(BAD_MAPPING, f.alter(new SchemaEdit.Remap("route", "files", "5")), "inner fields");
        assertThat(f.table().schema().column("route").innerIds()).containsExactly(1_700_000_007, 1_700_000_008);
        f.save(f.alter(new SchemaEdit.Drop("route"), new SchemaEdit.Add("route", ColumnType.parse("list<int>"))));
        assertThat(f.table().schema().column("route").innerIds()).containsExactly(1_700_000_010);
    }

    @Test
    void onlyATableWithANestedColumnNeedsTheLevelThatBroughtThem() {
        Change adding = f.alter(new SchemaEdit.Add("stops", ColumnType.parse("list<int>")));
        assertThat(adding.level()).isEqualTo(FormatLevel.LEVEL_12);

        f.save(adding);
        assertThat(f.table().level()).isEqualTo(FormatLevel.LEVEL_12);

        f.save(f.alter(new SchemaEdit.Drop("stops")));
        assertThat(f.table().level()).isEqualTo(FormatLevel.OLDEST);
    }

    @Test
    void anAddedColumnIsMappedEverywhereInTheSameVersionAndHidesEarlierRecords() {
        long version = f.save(f.alter(add("note")));

        assertThat(f.schemaId()).isEqualTo(version);
        assertThat(lastField("log")).isEqualTo(new Field(5, "note", version, false));
        assertThat(marks("log")).isEqualTo(MarkChain.NONE.plus(List.of(5), LaneVector.of(10, 0, 0, 0)));
        assertThat(List.of(marks("rows"), marks("files"))).containsOnly(MarkChain.NONE);
        assertThat(lastField("rows")).isEqualTo(new Field(5, "c5", version, false));
        assertThat(lastField("files")).isEqualTo(new Field(5, "5", version, false));
    }

    @Test
    void aUniqueFieldIsNewEachTimeAndPutsNoPositionsIntoCuts() {
        long first = f.save(f.alter(add("note", true)));
        String key = lastField("log").name();
        assertThat(key).matches("note__v" + first + "_\\p{XDigit}{16}");
        assertThat(lastField("log")).isEqualTo(new Field(5, key, first, false));
        assertThat(marks("log")).isEqualTo(MarkChain.NONE);

        long again = f.save(f.alter(new SchemaEdit.Drop("note"), add("note", true)));
        assertThat(lastField("log").name()).startsWith("note__v" + again + "_");

        long twice = f.save(f.alter(add("x", true), new SchemaEdit.Rename("x", "y"), add("x", true)));
        assertThat(lastField("log").name()).startsWith("x_8__v" + twice + "_");
    }

    @Test
    void nothingInTheCatalogTellsTheKeyOfALaterUniqueField() {
        Catalog before = f.catalog;
        f.save(f.alter(add("note", true)));
        String key = lastField("log").name();

        f.catalog = before;
        f.save(f.alter(add("note", true)));

        assertThat(lastField("log").name()).isNotEqualTo(key);
    }

    @Test
    void aFloatThatWasRemappedInARowStoreIsWidenedOnlyIfNoValueChangesUnasked() {
        SchemaEdit remap = new SchemaEdit.Remap("weight", "rows", "exact");
        f.save(f.alter(remap));
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));
        Catalog remapped = f.catalog;
        f.refuse(BAD_MAPPING, f.alter(widen("weight", "double")), "'exact'", "more digits");
        f.save(f.alter(remap, widen("weight", "double")));

        f.catalog = remapped;
        f.save(f.copy("rows", 0, 10));
        f.save(f.alter(widen("weight", "double")));
    }

    @Test
    void aHandOffOutlivesEveryColumnThatItCopied() {
        f.save(
                new DropTable(EVENTS, f.schemaId()),
                new CreateTable(
                        EVENTS,
                        Fixture.COLUMNS.subList(1, 2),
                        Fixture.create(EVENTS, 1).sources()));
        f.publish("log", 0, 10);
        HandOff handOff = f.copy("log", 0, 10);

        f.save(f.alter(add("note"), new SchemaEdit.Drop("pallets")));

        f.save(handOff);
    }

    @Test
    void columnsThatShareAMarkKeepItUntilTheLastIsDropped() {
        long old = f.schemaId();
        f.save(f.alter(add("one", true), add("two", true)));
        f.publish("log", 0, 20);
        f.save(f.alter(add("three", true)));
        f.publish("log", 0, 30);
        long token = f.claim("log", MOVE);

        f.save(f.alter(new SchemaEdit.Drop("one")));
        f.refuse(SCHEMA_CHANGED, f.handOff("log", token, old, LaneRange.of(0, 0, 11)), "'two'");
        f.save(f.handOff("log", token, old, LaneRange.of(0, 0, 5)));

        f.save(f.alter(new SchemaEdit.Drop("two")));
        f.refuse(SCHEMA_CHANGED, f.handOff("log", token, old, LaneRange.of(0, 5, 21)), "'three'");
        f.save(f.handOff("log", token, old, LaneRange.of(0, 5, 20)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldSchemaCannotCopyRowsThatMayHaveTheNewColumn(boolean uniqueField) {
        long old = f.schemaId();
        f.save(f.alter(add("note", uniqueField)));
        f.publish("log", 0, 20);
        f.save(f.correction(0, 3L));
        f.save(f.alter(add("later")));

        f.refuse(SCHEMA_CHANGED, f.handOff("log", f.claim("log", MOVE), old, LaneRange.of(0, 0, 11)), "'note'");
        f.refuse(SCHEMA_CHANGED, f.handOff("rows", f.claim("rows", MOVE), old, f.prefix("rows", 0, 10)));
        long revision = f.lanes("rows").revision().get(0);
        f.refuse(
                SCHEMA_CHANGED, new Correct(EVENTS, "rows", f.claim("rows", WRITE), old, 0, 10, revision, List.of(3L)));
        f.save(f.handOff("log", f.claim("log", MOVE), old, LaneRange.of(0, 0, 10)));
    }

    @Test
    void aRemapOrADropEndsItsColumnsMarkAndMovesNoOther() {
        for (int end = 20; end <= 50; end += 10) {
            f.publish("log", 0, end);
            f.save(f.alter(add("at" + end)));
        }
        f.save(f.alter(
                new SchemaEdit.Remap("at20", "log", "other"),
                new SchemaEdit.Remap("at30", "rows", "other"),
                new SchemaEdit.Drop("at40"),
                add("brief"),
                new SchemaEdit.Drop("brief"),
                add("mapped"),
                new SchemaEdit.Remap("mapped", "log", "mapped")));

        assertThat(marks("log").firstPositions(0)).isEqualTo(Map.of(6, 30L, 8, 50L));
    }

    @Test
    void aLaneYoungerThanAColumnHasItThroughout() {
        long old = f.schemaId();
        f.save(f.alter(add("note")));
        f.save(new AddLanes(EVENTS, f.schemaId(), "log", 4, LaneVector.of(0)));
        f.publish("log", 4, 1);

        assertThat(marks("log").firstPositions(4)).containsExactly(Map.entry(5, 0L));
        f.refuse(SCHEMA_CHANGED, f.handOff("log", f.claim("log", MOVE), old, LaneRange.of(4, 0, 1)));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaterAlterPrunesFirstPositionsThatHaveLeftTheLog(boolean uniqueField) {
        long old = f.schemaId();
        f.save(f.alter(add("note", uniqueField)));
        f.save(f.copy("log", 0, 10));
        f.publish("log", 0, 20);

        f.save(f.alter(new SchemaEdit.Drop("price")));

        assertThat(marks("log")).isEqualTo(MarkChain.NONE);
        f.save(f.alter(add("later", uniqueField)));
        f.refuse(SCHEMA_CHANGED, f.handOff("log", f.claim("log", MOVE), old, LaneRange.of(0, 10, 20)));
    }

    @Test
    void aRemapRefusesOnlyTheWorkOnItsSource() {
        HandOff fromLog = f.copy("log", 0, 10);
        HandOff fromRows = f.copy("rows", 0, 10);

        f.save(f.alter(new SchemaEdit.Remap("weight", "log", "weight_kg")));

        f.refuse(SCHEMA_CHANGED, fromLog, "'weight'");
        f.save(fromRows);
    }

    @Test
    void aRemapRefusesWorkThatEntersItsSourceToo() {
        List<Change> inFlight = List.of(
                f.publication("rows", 1, 5),
                f.copy("log", 0, 10),
                f.fold(f.claim("files", WRITE), f.schemaId(), List.of()));

        f.save(f.alter(new SchemaEdit.Remap("weight", "rows", "kg"), new SchemaEdit.Remap("weight", "files", "3")));

        inFlight.forEach(change -> f.refuse(SCHEMA_CHANGED, change));
    }

    @Test
    void aFloatThatBecomesADoubleRefusesCopiesMadeAsFloats() {
        List<Change> inFlight = List.of(
                f.copy("log", 0, 10), f.copy("rows", 0, 10), f.fold(f.claim("files", WRITE), f.schemaId(), List.of()));

        f.save(f.alter(widen("weight", "double")));

        inFlight.forEach(change -> f.refuse(SCHEMA_CHANGED, change));
    }

    @Test
    void aLogMarksTheRecordsOfAWidenedFloatUntilTheyHaveLeft() {
        f.save(f.alter(widen("weight", "double")));
        f.publish("log", 0, 20);
        f.save(f.copy("log", 0, 9));
        f.save(f.alter(add("note")));

        assertThat(floatMarks()).singleElement().satisfies(field -> {
            assertThat(field.wasFloatAt(0, 9)).isTrue();
            assertThat(field.wasFloatAt(0, 10)).isFalse();
        });

        f.save(f.copy("log", 0, 10));
        HandOff beforePruning = f.copy("log", 0, 20);
        f.save(f.alter(new SchemaEdit.Drop("note")));

        assertThat(floatMarks()).isEmpty();
        f.save(beforePruning);
    }

    @Test
    void floatMarksCannotGrowWithoutLimit() {
        Fixture wide = new Fixture(Limits.LANES_PER_SOURCE);
        wide.publish("log", 0, 1);
        for (String name : List.of("a", "b", "c", "d")) {
            wide.save(wide.alter(new SchemaEdit.Add(name, ColumnType.parse("float")), widen(name, "double")));
        }

        wide.refuse(ErrorCode.TOO_LARGE, wide.alter(widen("weight", "double")), "have left that log");
        wide.save(wide.copy("log", 0, 1));
        wide.save(wide.alter(widen("weight", "double")));
    }

    private List<Field> floatMarks() {
        return f.table().sources().stream()
                .flatMap(source -> source.mapping().stream())
                .filter(field -> field.floatBelow().size() > 0)
                .toList();
    }

    /** The last is longer than the 63 bytes to which PostgreSQL would cut it. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "route.origin",
                "Fedcat_Position",
                "xmin",
                "a_name_of_sixty_four_bytes_that_a_longer_one_would_share_in_full"
            })
    void aRowStoreCannotBeMappedToWhatIsNoColumnOfItsOwn(String field) {
        f.refuse(BAD_MAPPING, f.alter(new SchemaEdit.Remap("weight", "rows", field)), field);
    }

    @Test
    void aFoldCannotTakeInFilesOfANewerSchema() {
        long old = f.schemaId();
        long folder = f.claim("files", WRITE);
        f.save(f.alter(widen("pallets", "long")));
        f.save(f.copy("log", 0, 10));

        f.refuse(SCHEMA_CHANGED, f.fold(folder, old, f.manifests()));
        f.save(f.fold(folder, f.schemaId(), f.manifests()));
        f.refuse(SCHEMA_CHANGED, f.fold(folder, old, List.of()));
    }

    @Test
    void filesWrittenForADetachedStoreCannotEnterItsNamesake() {
        f.save(
                new DropTable(EVENTS, f.schemaId()),
                new CreateTable(
                        EVENTS,
                        Fixture.COLUMNS.subList(1, 2),
                        Fixture.create(EVENTS, 1).sources()));
        f.publish("log", 0, 10);
        HandOff handOff = f.copy("log", 0, 10);
        f.save(new DetachSource(EVENTS, f.schemaId(), "files"));
        f.save(new AttachSource(EVENTS, f.schemaId(), SourceSpec.files("files", "/elsewhere")));
        f.refuse(SCHEMA_CHANGED, handOff);

        f.save(f.alter(add("note"), new SchemaEdit.Drop("pallets")));
        f.refuse(SCHEMA_CHANGED, handOff);
    }

    @Test
    void aNameThatIsUsedAgainGetsANewIdAndFieldsOfItsOwn() {
        f.save(f.alter(new SchemaEdit.Drop("price"), new SchemaEdit.Rename("weight", "kg"), add("weight")));

        assertThat(f.table().schema().column("weight").id()).isEqualTo(5);
        assertThat(lastField("log").name()).isEqualTo("weight_5");
        assertThat(lastField("rows").name()).isEqualTo("c5");
    }

    @Test
    void aSchemaIsChangedOnlyFromTheCurrentOneAndOnceInACommit() {
        Alter first = f.alter(add("one"));
        Alter rival = f.alter(add("two"));
        Alter guess = new Alter(EVENTS, f.catalog.version() + 1, List.of(add("two")));

        assertRefused(f.submit(Commit.of("tester", first, guess)), SCHEMA_CHANGED, "a second");
        f.refuse(SCHEMA_CHANGED, f.handOff("log", f.claim("log", MOVE), f.schemaId() + 1, LaneRange.of(0, 0, 10)));
        f.save(first);
        f.refuse(SCHEMA_CHANGED, rival);
        f.refuse(SCHEMA_CHANGED, new DropTable(EVENTS, rival.schemaId()));
    }

    @Test
    void anAddedColumnGetsNoKeyThatAnotherHasHad() {
        f.save(f.alter(new SchemaEdit.Drop("pallets"), Fixture.add("pallets")));
        f.save(f.alter(new SchemaEdit.Drop("weight")));
        f.save(f.alter(new SchemaEdit.Remap("price", "log", "cost"), new SchemaEdit.Rename("price", "cost")));
        f.save(f.alter(Fixture.add("a"), new SchemaEdit.Remap("a", "log", "json_text(meta)")));
        f.save(f.alter(Fixture.add("b"), new SchemaEdit.Remap("b", "log", "json_text(tags)")));
        f.save(f.alter(new SchemaEdit.Drop("b")));
        f.outwaitRetention();
        f.catalog = Snapshots.restore(Snapshots.of(f.catalog));

        f.save(f.alter(
                Fixture.add("weight"),
                Fixture.add("price"),
                Fixture.add("meta"),
                Fixture.add("tags"),
                Fixture.add("port")));

        assertThat(f.table().source("log").mapping())
                .extracting(Field::name)
                .containsExactly(
                        "id",
                        "cost",
                        "pallets_5",
                        "json_text(meta)",
                        "weight_8",
                        "price_9",
                        "meta_10",
                        "tags_11",
                        "port");
    }

    @Test
    void aLogThatReturnsMustBeToldTheKeyOfAColumnThatWasAddedAgainMeanwhile() {
        f.save(new DetachSource(Fixture.EVENTS, f.schemaId(), "log", true));
        f.save(f.alter(new SchemaEdit.Drop("pallets"), Fixture.add("pallets")));

        f.refuse(
                ErrorCode.BAD_MAPPING,
                new AttachSource(Fixture.EVENTS, f.schemaId(), SourceSpec.log("log", "/log", 4)),
                "dropped column");
    }

    private MarkChain marks(String source) {
        return f.table().source(source).marks();
    }

    private Field lastField(String source) {
        List<Field> mapping = f.table().source(source).mapping();
        return mapping.get(mapping.size() - 1);
    }
}
