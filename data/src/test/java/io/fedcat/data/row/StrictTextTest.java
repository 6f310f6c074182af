package io.fedcat.data.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.schema.ScalarType;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

/** Text with a typing mistake is either refused, or means to fedcat what it means to an independent reader. */
class StrictTextTest {
    private static final String NUMBER = "[+-]?([0-9]+\\.?[0-9]*|\\.[0-9]+)([eE][+-]?[0-9]+)?";

    record Sample(String type, String text) {}

    @Property(tries = 20_000)
    void mistypedTextIsRefusedOrKeptExactly(
            @ForAll("samples") Sample sample,
            @ForAll @IntRange(max = 36) int place,
            @ForAll @IntRange(max = 2) int removed,
            @ForAll("typos") String typo) {
        int from = place % (sample.text.length() + 1);
        String text = new StringBuilder(sample.text)
                .replace(from, from + removed, typo)
                .toString();
        ScalarType type = ScalarType.parse(sample.type);
        Object value;
        try {
            value = Values.fit(text, type);
        } catch (IllegalArgumentException refused) {
            return;
        }

        assertThat(text).matches("\\p{ASCII}*");
        switch (type.kind()) {
            case NESTED -> throw new AssertionError("expected a scalar");
            case FLOAT, DOUBLE -> assertThat(text).matches(NUMBER + "|NaN|[+-]?Infinity");
            case LONG, DECIMAL -> assertThat(new BigDecimal(value.toString())).isEqualByComparingTo(text);
            case TIMESTAMP -> assertThat(value).isEqualTo(LocalDateTime.parse(asIso(text)));
            case TIMESTAMPTZ ->
                assertThat(value)
                        .isEqualTo(OffsetDateTime.parse(asIso(text.replaceFirst(" ?([+-]\\d\\d):?(\\d\\d)?$", "$1:$2")
                                        .replaceFirst(":$", ":00")))
                                .toInstant());
            case UUID -> assertThat(value).hasToString(text.toLowerCase(Locale.ROOT));
            case BINARY -> assertThat(Values.text(value).replace("=", "")).isEqualTo(text.replace("=", ""));
            case BOOLEAN, INT, DATE, TIME, STRING -> assertThat(value).hasToString(text);
        }
    }

    @Provide
    Arbitrary<Sample> samples() {
        return Arbitraries.of(List.of(
                new Sample("boolean", "true"),
                new Sample("long", "-9223372036854775808"),
                new Sample("float", "1.5e10"),
                new Sample("double", "-0.25"),
                new Sample("double", "-Infinity"),
                new Sample("decimal(6,2)", "1234.56"),
                new Sample("date", "2028-02-29"),
                new Sample("timestamp", "2027-03-14T02:30:59.123456"),
                new Sample("timestamptz", "2027-11-07T01:30:00.5-04:00"),
                new Sample("timestamptz", "1969-12-31T23:59:59Z"),
                new Sample("uuid", "123e4567-e89b-12d3-a456-426614174000"),
                new Sample("binary", "3q2+7w==")));
    }

    @Provide
    Arbitrary<String> typos() {
        return Arbitraries.strings().withChars("0169+-.,:= \tdfxpeETZ_٣５").ofMaxLength(2);
    }

    private static String asIso(String text) {
        return text.replace(' ', 'T');
    }
}
