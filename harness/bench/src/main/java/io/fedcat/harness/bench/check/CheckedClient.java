package io.fedcat.harness.bench.check;

import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.subject.Answer;

/** Checks what one client receives. It remembers the same tables as the client does, and runs on the client's thread. */
public final class CheckedClient {
    private final Checker checker;
    private final Recall held = new Recall();
    private long highestVersion;

    public CheckedClient(Checker checker) {
        this.checker = checker;
    }

    public boolean holds(TablePlan plan) {
        return held.holds(plan.number());
    }

    /** @param floor what {@link Checker#floor} said before the cut was asked for */
    public void check(TablePlan plan, long floor, Answer answer) {
        long least = switch (checker.order()) {
            case CATALOG -> highestVersion;
            case TABLE -> held.changedAt(plan.number());
            case NONE -> 0;
        };
        if (answer.version() < least) {
            checker.findings()
                    .add("%s: a client got version %d after %d".formatted(plan.name(), answer.version(), least));
        }
        highestVersion = Math.max(highestVersion, answer.version());
        long content = held.note(plan.number(), answer.table()).value();
        Sighting sighting =
                new Sighting(plan.number(), answer.version(), answer.table().changedAt(), content);
        checker.check(plan, floor, answer.pinnedForMs(), sighting);
    }
}
