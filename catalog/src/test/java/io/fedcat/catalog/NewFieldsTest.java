package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.AddFields;
import io.fedcat.model.change.Alter;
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

    private void set(String... known) {
        f.save(new SetNewFields(EVENTS, f.schemaId(), "log", NewFields.Policy.ADD, List.of(known)));
    }

    private AddFields adding(String column, String field) {
        return new AddFields(
                EVENTS, f.schemaId(), "log", List.of(new AddFields.Added(column, ColumnType.parse("string"), field)));
    }
}
