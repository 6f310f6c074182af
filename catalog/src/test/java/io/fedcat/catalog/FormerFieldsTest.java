package io.fedcat.catalog;

import static io.fedcat.model.error.ErrorCode.BAD_MAPPING;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.SourcePosition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FormerFieldsTest {
    private static final ColumnType STRING = ColumnType.parse("string");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anInheritedTableThatHasLostAKeyMustNameEachNewOne(boolean byARemap) {
        Fixture f = new Fixture(FormatLevel.LEVEL_14);
        f.save(f.alter(Fixture.add("size")));
        f.save(f.alter(byARemap ? new SchemaEdit.Remap("size", "log", "other") : new SchemaEdit.Drop("size")));
        if (byARemap) {
            f.save(f.alter(new SchemaEdit.Rename("size", "former")));
        }
        upgrade(f);

        f.refuse(BAD_MAPPING, f.alter(unnamed("size")), "--field");
        f.save(f.alter(named("size", "size2")));

        assertThat(lastField(f).name()).isEqualTo("size2");
        assertThat(lastField(f).exposed()).isFalse();
    }

    @Test
    void aKeyThatItIsKnownToHaveLostIsAvoidedAsInAnyTable() {
        Fixture f = new Fixture(FormatLevel.LEVEL_17);
        f.save(f.alter(Fixture.add("size")));
        f.save(f.alter(new SchemaEdit.Drop("size")));
        upgrade(f);

        f.save(f.alter(unnamed("size")));

        assertThat(lastField(f).name()).startsWith("size_");
    }

    @Test
    void oneThatHasOnlyGainedColumnsNeedNot() {
        Fixture f = new Fixture(FormatLevel.LEVEL_14);
        f.save(f.alter(
                new SchemaEdit.Add("route", ColumnType.parse("struct<stops: list<int>, tags: map<string, int>>"))));
        upgrade(f);

        f.save(f.alter(unnamed("size")));

        assertThat(lastField(f).name()).isEqualTo("size");
    }

    @Test
    void aNamedKeyIsNoOtherColumns() {
        Fixture f = new Fixture();
        f.save(f.alter(Fixture.add("size"), Fixture.add("kept")));
        f.save(f.alter(new SchemaEdit.Drop("size")));

        f.refuse(BAD_MAPPING, f.alter(named("again", "size")), "another column has had");
        f.refuse(BAD_MAPPING, f.alter(named("again", "json_text(size)")), "another column has had");
        f.refuse(BAD_MAPPING, f.alter(named("again", "kept")), "another column has");
        f.refuse(
                BAD_MAPPING,
                f.alter(new SchemaEdit.Add("size", STRING, false, 0, null, new SourcePosition(null, 5))),
                "Debezium");
    }

    private static void upgrade(Fixture f) {
        f.apply(new Command.Tick(0, 0, Fixture.RETENTION_MS).raisingTo(FormatLevel.NEWEST));
    }

    private static SchemaEdit unnamed(String column) {
        return new SchemaEdit.Add(column, STRING);
    }

    private static SchemaEdit named(String column, String key) {
        return new SchemaEdit.Add(column, STRING, false, 0, key, null);
    }

    private static Field lastField(Fixture f) {
        List<Field> mapping = f.table().source("log").mapping();
        return mapping.get(mapping.size() - 1);
    }
}
