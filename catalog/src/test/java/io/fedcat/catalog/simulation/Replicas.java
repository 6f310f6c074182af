package io.fedcat.catalog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.Command;
import io.fedcat.catalog.Snapshots;
import io.fedcat.catalog.Step;
import io.fedcat.catalog.outcomes.Answer;
import io.fedcat.catalog.tables.PackedCut;
import io.fedcat.model.Limits;
import io.fedcat.model.access.Identity;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.TableList;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Two replicas that get the same commands. One is restored from its snapshot now and then, and must not differ. */
final class Replicas {
    static final long RETENTION_MS = 60_000;

    private static final long OUTCOME_MEMORY_MS = Duration.ofMinutes(15).toMillis();

    private record Sent(Command.Submit command, Outcome<?> outcome) {}

    private final List<Sent> sent = new ArrayList<>();
    private Catalog restored = Catalog.EMPTY;
    private Catalog untouched = Catalog.EMPTY;
    private final ReadReplica readReplica = new ReadReplica();
    private long clockMs;

    Catalog catalog() {
        return restored;
    }

    long clockMs() {
        return clockMs;
    }

    /** @param lag how many versions the leader was behind when it took the stamp */
    void tick(long elapsedMs, int lag) {
        clockMs += elapsedMs;
        apply(new Command.Tick(clockMs, Math.max(0, restored.version() - lag), RETENTION_MS));
    }

    Outcome<?> submit(Request<?> request) {
        Command.Submit command =
                new Command.Submit(clockMs, new RequestId(clockMs, "n" + sent.size()), 0, request, Identity.ANYONE);
        Catalog before = restored;
        Outcome<?> outcome = outcomeOf(apply(command));
        if (!isSaved(outcome)) {
            assertUnchangedSince(before);
        }
        sent.add(new Sent(command, outcome));
        return outcome;
    }

    /** Sends an earlier command again, with its old stamp. */
    Outcome<?> retry(Dice dice) {
        Sent first = dice.pick(sent);
        Catalog before = restored;
        Outcome<?> again = outcomeOf(apply(first.command));
        if (again instanceof Outcome.Unknown) {
            assertThat(clockMs - first.command.id().bornMs()).isGreaterThan(OUTCOME_MEMORY_MS);
        } else {
            assertThat(again).isEqualTo(first.outcome);
        }
        assertUnchangedSince(before);
        return again;
    }

    void restore() {
        byte[] snapshot = Snapshots.of(restored);
        assertThat(snapshot).isEqualTo(Snapshots.of(untouched));
        restored = Snapshots.restore(snapshot);
    }

    /** Tries a request on a copy, which the replicas never see. */
    static Step rehearse(Catalog catalog, Request<?> request) {
        long now = catalog.clock().clockMs();
        return catalog.apply(new Command.Submit(
                now, new RequestId(now, "rehearsal" + catalog.version()), 0, request, Identity.ANYONE));
    }

    static Outcome<?> outcomeOf(Step step) {
        Outcome<?> outcome = ((Answer.Decided) requireNonNull(step.answer())).outcome();
        if (outcome instanceof Outcome.Refused<?> refused) {
            assertThat(refused.code()).as(refused.message()).isNotEqualTo(ErrorCode.INTERNAL);
            assertThat(refused.message()).contains("expected", "found");
        }
        return outcome;
    }

    static boolean isSaved(Outcome<?> outcome) {
        return outcome instanceof Outcome.Saved;
    }

    private Step apply(Command command) {
        Step step = restored.apply(command);
        Step twin = untouched.apply(command);
        assertThat(step.answer()).isEqualTo(twin.answer());
        readReplica.follow(command, twin);
        restored = step.catalog();
        untouched = twin.catalog();
        return step;
    }

    private void assertUnchangedSince(Catalog before) {
        assertThat(restored.clock()).isEqualTo(before.clock());
        assertThat(restored.pins()).isEqualTo(before.pins());
        assertThat(restored.tableCount()).isEqualTo(before.tableCount());
        for (TableList.Entry table : before.tables(null, null, Limits.PAGE_SIZE).tables()) {
            assertThat(keptIn(restored, table.name())).isSameAs(keptIn(before, table.name()));
            assertThat(restored.find(table.name())).isEqualTo(before.find(table.name()));
            assertThat(restored.claims(table.name())).isEqualTo(before.claims(table.name()));
        }
    }

    /** A packed table is built anew for each who asks, and one that was published to is, around its schema. */
    private static @Nullable Object keptIn(Catalog catalog, TableName name) {
        PackedCut packed = requireNonNull(catalog.lookUp(name)).packed();
        return packed == null ? Objects.requireNonNull(catalog.find(name)).schema() : packed;
    }
}
