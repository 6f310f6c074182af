package io.fedcat.harness.bench.check;

import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.subject.Answer;
import io.fedcat.harness.bench.subject.Session;
import java.util.LinkedHashMap;
import java.util.Map;

/** Checks what one client receives. It remembers the same tables as the client does, and runs on the client's thread. */
public final class CheckedClient {
    private final Checker checker;
    private final Map<Integer, Fingerprint> held = new LinkedHashMap<>(4, 0.75f, true);
    private long highestVersion;

    public CheckedClient(Checker checker) {
        this.checker = checker;
    }

    public boolean holds(TablePlan plan) {
        return held.containsKey(plan.number());
    }

    /** @param floor what {@link Checker#floor} said before the cut was asked for */
    public void check(TablePlan plan, long floor, Answer answer) {
        Fingerprint last = held.get(plan.number());
        long least = switch (checker.order()) {
            case CATALOG -> highestVersion;
            case TABLE -> last == null ? 0 : last.table().changedAt();
            case NONE -> 0;
        };
        if (answer.version() < least) {
            checker.findings()
                    .add("%s: a client got version %d after %d".formatted(plan.name(), answer.version(), least));
        }
        highestVersion = Math.max(highestVersion, answer.version());
        Fingerprint content = last == null ? Fingerprint.of(answer.table()) : last.next(answer.table());
        held.put(plan.number(), content);
        if (held.size() > Session.HELD_TABLES) {
            held.remove(held.keySet().iterator().next());
        }
        checker.check(plan, floor, answer, content);
    }
}
