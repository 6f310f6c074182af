package io.fedcat.harness.bench.check;

import java.util.ArrayList;
import java.util.List;

/** The wrong answers of a run, and the first few in words. */
public final class Findings {
    private static final int MAX_EXAMPLES = 20;

    private final List<String> examples = new ArrayList<>();
    private long count;

    /** A plain copy. */
    public record Tally(long count, List<String> examples) {}

    public synchronized void add(String what) {
        add(new Tally(1, List.of(what)));
    }

    public synchronized void add(Tally more) {
        count += more.count;
        more.examples.stream().limit(MAX_EXAMPLES - examples.size()).forEach(examples::add);
    }

    public synchronized Tally tally() {
        return new Tally(count, List.copyOf(examples));
    }

    /** What was found since the last call. */
    public synchronized Tally take() {
        Tally taken = tally();
        count = 0;
        examples.clear();
        return taken;
    }
}
