package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.history.Promise;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/** What the checks have found, and how much they have looked at. */
public final class Findings {
    private static final int EXAMPLES = 5;
    private static final int LONGEST_EXAMPLE = 3000;

    /** @param examples the first few */
    public record Broken(String promise, long violations, List<String> examples) {}

    private final Map<Promise, Long> checked = new EnumMap<>(Promise.class);
    private final Map<Promise, Long> violations = new EnumMap<>(Promise.class);
    private final Map<Promise, List<String>> examples = new EnumMap<>(Promise.class);
    private final Map<String, Long> measured = new TreeMap<>();

    void expect(Promise promise, boolean kept, Supplier<String> otherwise) {
        checked.merge(promise, 1L, Long::sum);
        if (!kept && violations.merge(promise, 1L, Long::sum) <= EXAMPLES) {
            String example = otherwise.get();
            examples.computeIfAbsent(promise, key -> new ArrayList<>())
                    .add(example.substring(0, Math.min(example.length(), LONGEST_EXAMPLE)));
        }
    }

    void violated(Promise promise, String what) {
        expect(promise, false, () -> what);
    }

    void kept(Promise promise) {
        expect(promise, true, () -> "");
    }

    void measure(String what, long value) {
        measured.put(what, value);
    }

    void count(String what) {
        measured.merge(what, 1L, Long::sum);
    }

    public Map<String, Long> measured() {
        return Collections.unmodifiableMap(measured);
    }

    public Set<Promise> brokenPromises() {
        return Set.copyOf(violations.keySet());
    }

    public List<Broken> broken() {
        return violations.entrySet().stream()
                .map(entry -> new Broken(
                        entry.getKey().toString(), entry.getValue(), examples.getOrDefault(entry.getKey(), List.of())))
                .toList();
    }

    /** How often each promise was put to the test. One that is missing was never tested by this history. */
    public Map<String, Long> checked() {
        Map<String, Long> byName = new LinkedHashMap<>();
        checked.forEach((promise, count) -> byName.put(promise.toString(), count));
        return byName;
    }
}
