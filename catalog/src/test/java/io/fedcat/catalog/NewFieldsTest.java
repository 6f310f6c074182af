package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.AddFields;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SetNewFields;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.NewFields;
import io.fedcat.model.table.Source;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NewFieldsTest {
    private final Fixture f = new Fixture();

    @Test
    void aFieldIsReadFromThePublishedEndsOn() {
        f.refuse(ErrorCode.BAD_MAPPING, adding("coupon", "coupon"), "new_fields: add");
        set();
        f.save(adding("coupon_code", "coupon-code"));

        Source log = f.table().source("log");
        assertThat(log.mapping().get(4).name()).isEqualTo("coupon-code");
        assertThat(log.mapping().get(4).exposed()).isFalse();
        assertThat(f.table().level()).isEqualTo(FormatLevel.LEVEL_18);
    }

    @Test
    void noFieldThatWasDroppedOrLeftOutIsAdded() {
        f.save(new Alter(EVENTS, f.schemaId(), List.of(new SchemaEdit.Drop("price"))));
        set("email", "home.street");
        f.save(new Alter(EVENTS, f.schemaId(), List.of(new SchemaEdit.Drop("weight"))));

        for (String field :
                List.of("price", "json_text(weight)", "email", "email.host", "home", "json_text()", "record_key()")) {
            f.refuse(ErrorCode.BAD_MAPPING, adding("again", field), "left out on purpose");
        }
        f.save(adding("town", "home.town"));
    }

    @Test
    void addingEndsAtALimitUntilThePolicyIsSetAgain() {
        set();
        IntStream.range(0, NewFields.MOST_ADDED).forEach(i -> f.save(adding("c_" + i, "c_" + i)));
        f.refuse(ErrorCode.TOO_LARGE, adding("more", "more"), "fedcat table new-fields");
        set();
        f.save(adding("more", "more"));
    }

    @Test
    void noKeyIsLeftOutThatAMovedRestMayHold() {
        set("email");
        f.save(f.alter(reading("rest", "record_rest()")));
        f.publish("log", 0, 10);
        f.save(f.alter(Fixture.add("early"), Fixture.add("coupon"), Fixture.add("email"), Fixture.add("own", true)));
        f.save(f.alter(new SchemaEdit.Drop("early")));
        f.save(f.copy("log", 0, 10));

        f.refuse(ErrorCode.BAD_MAPPING, f.alter(new SchemaEdit.Drop("coupon")), "Drop 'rest' first");
        f.refuse(ErrorCode.BAD_MAPPING, setting("email", "phone"), "'phone'", "Drop 'rest' first");
        f.refuse(ErrorCode.BAD_MAPPING, f.alter(new SchemaEdit.Remap("rest", "log", "other")), "go on reading");
        f.save(f.alter(new SchemaEdit.Remap("pallets", "log", "phone")));
        f.refuse(ErrorCode.BAD_MAPPING, f.alter(new SchemaEdit.Drop("pallets")), "'phone'");
        f.save(f.alter(new SchemaEdit.Remap("coupon", "log", "record_header(coupon)")));
        f.refuse(ErrorCode.BAD_MAPPING, f.alter(new SchemaEdit.Drop("coupon")), "Drop 'rest' first");

        set("email", "weight");
        f.save(f.alter(new SchemaEdit.Drop("price"), new SchemaEdit.Drop("email"), new SchemaEdit.Drop("own")));
        f.save(f.alter(new SchemaEdit.Drop("coupon"), new SchemaEdit.Drop("rest")));
    }

    @Test
    void theRestOfADetachedLogStillCounts() {
        set();
        f.save(f.alter(reading("rest", "record_rest()")));
        f.publish("log", 0, 10);
        f.save(f.copy("log", 0, 10));
        f.save(f.alter(Fixture.add("coupon")));
        f.save(new DetachSource(EVENTS, f.schemaId(), "log"));

        f.refuse(ErrorCode.BAD_MAPPING, f.alter(new SchemaEdit.Drop("coupon")), "Drop 'rest' first");
    }

    private static SchemaEdit reading(String column, String field) {
        return new SchemaEdit.Add(column, ColumnType.parse("string"), false, 0, field, null);
    }

    private SetNewFields setting(String... known) {
        return new SetNewFields(EVENTS, f.schemaId(), "log", NewFields.Policy.ADD, List.of(known));
    }

    private void set(String... known) {
        f.save(setting(known));
    }

    private AddFields adding(String column, String field) {
        return new AddFields(
                EVENTS, f.schemaId(), "log", List.of(new AddFields.Added(column, ColumnType.parse("string"), field)));
    }
}
