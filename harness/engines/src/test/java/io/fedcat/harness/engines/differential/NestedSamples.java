package io.fedcat.harness.engines.differential;

import static io.fedcat.harness.engines.differential.Samples.pick;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.schema.ScalarType;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes nested values, with nulls and empty ones at every depth. A struct lacks the fields that are null. */
final class NestedSamples {
    static final int MAX_ENTRIES = 2;

    private NestedSamples() {}

    static @Nullable Object perhaps(ColumnType type, Random random, Samples samples) {
        return random.nextInt(5) == 0 ? null : of(type, random, samples);
    }

    static Object of(ColumnType type, Random random, Samples samples) {
        if (type instanceof ScalarType scalar) {
            return pick(random, samples.of(scalar));
        }
        int size = random.nextInt(MAX_ENTRIES + 1);
        if (type instanceof NestedType.ListOf list) {
            return IntStream.range(0, size)
                    .mapToObj(i -> perhaps(list.element(), random, samples))
                    .toList();
        }
        Map<String, @Nullable Object> entries = new LinkedHashMap<>();
        if (type instanceof NestedType.MapOf map) {
            IntStream.range(0, size)
                    .forEach(i -> entries.put(
                            pick(random, List.of("z", "", "a.b", "Z", "é")), perhaps(map.value(), random, samples)));
        } else {
            type.children()
                    .forEach(field ->
                            entries.compute(field.name(), (name, none) -> perhaps(field.type(), random, samples)));
        }
        return entries;
    }
}
