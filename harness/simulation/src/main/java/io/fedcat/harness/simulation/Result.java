package io.fedcat.harness.simulation;

import java.util.List;
import java.util.Map;

/**
 * What became of one seed.
 *
 * @param hash of all that happened
 * @param failure the stack trace of what went wrong; empty if nothing did
 * @param counts how often each kind of thing happened
 */
public record Result(long hash, String failure, List<String> trace, Map<String, Long> counts) {
    @SuppressWarnings("unchecked") // History makes the list.
    static Result of(List<Object> parts) {
        return new Result((Long) parts.get(0), (String) parts.get(1), (List<String>) parts.get(2), (Map<String, Long>)
                parts.get(3));
    }

    public boolean passed() {
        return failure.isEmpty();
    }
}
