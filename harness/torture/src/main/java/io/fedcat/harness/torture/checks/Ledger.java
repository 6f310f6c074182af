package io.fedcat.harness.torture.checks;

import static java.util.Objects.requireNonNull;

import io.fedcat.harness.torture.history.Event.Write;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recording;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gathers attempts into submissions, and holds the attempts under each id to one outcome. */
final class Ledger {
    /** Well short of the 15 minutes, since an id's reading of the clock is somewhat older than its first sending. */
    private static final long SURELY_REMEMBERED_MICROS = TimeUnit.MINUTES.toMicros(10);

    private final List<Submission> submissions = new ArrayList<>();
    private final NavigableMap<Long, Submission> commits = new TreeMap<>();
    private final Findings findings;

    Ledger(Recording recording, Findings findings) {
        this.findings = findings;
        recording
                .all(Write.class)
                .sorted(Comparator.comparingLong(write -> write.call().sent()))
                .collect(Collectors.groupingBy(Write::id, LinkedHashMap::new, Collectors.toList()))
                .values()
                .forEach(attempts -> add(gather(attempts)));
    }

    /** In the order in which they were first sent. */
    Stream<Submission> of(Class<? extends Request<?>> type) {
        return submissions.stream().filter(submission -> type.isInstance(submission.request()));
    }

    /** The saved commits, by version. */
    NavigableMap<Long, Submission> commits() {
        return commits;
    }

    /** From this time on, requests whose outcomes are unknown may have had effects that the history cannot explain. */
    long certainUntil() {
        return submissions.stream()
                .filter(submission -> submission.outcome() == null)
                .mapToLong(Submission::sent)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private void add(Submission submission) {
        submissions.add(submission);
        findings.expect(Promise.PROGRESS, submission.outcome() != null, () -> "no retry settled " + submission);
        submission.receipt(Receipt.Committed.class).ifPresent(receipt -> {
            Submission other = commits.put(receipt.version(), submission);
            findings.expect(
                    Promise.SAVED_IS_KEPT,
                    other == null,
                    () -> "version %d was given twice, so one of these is lost: %s and %s"
                            .formatted(receipt.version(), other, submission));
        });
    }

    private Submission gather(List<Write> attempts) {
        Write first = attempts.get(0);
        Optional<Write> decisive = attempts.stream()
                .filter(attempt -> attempt.decided() && attempt.body().equals(first.body()))
                .min(Comparator.comparingLong(attempt -> attempt.call().received()));
        Submission submission = new Submission(
                first.id(),
                first.request(),
                first.call().sent(),
                decisive.map(attempt -> attempt.call().received()).orElse(Long.MAX_VALUE),
                decisive.map(Write::outcome).orElse(null));
        for (Write attempt : attempts) {
            if (!attempt.body().equals(first.body())) {
                findings.expect(
                        Promise.ID_REUSED,
                        !attempt.decided()
                                && (attempt.problem() == ErrorCode.ID_REUSED || isRetryable(attempt.problem())),
                        () -> attempt + " used the id of " + submission);
            } else {
                checkAttempt(submission, attempt, attempts.size() > 1);
            }
        }
        return submission;
    }

    private void checkAttempt(Submission submission, Write attempt, boolean retried) {
        findings.expect(
                Promise.TRUE_ERRORS, isRetryable(attempt.problem()), () -> "a sound request failed: " + attempt);
        if (retried && attempt.decided()) {
            findings.expect(
                    Promise.SAME_OUTCOME,
                    essence(attempt.outcome()).equals(essence(submission.outcome())),
                    () -> "%s got %s for %s".formatted(attempt.call(), attempt.outcome(), submission));
        }
        if (retried && attempt.call().received() - submission.sent() < SURELY_REMEMBERED_MICROS) {
            findings.expect(
                    Promise.REMEMBERED,
                    !(attempt.outcome() instanceof Outcome.Unknown<?> unknown && unknown.forgotten()),
                    () -> attempt.call() + " was told that the catalog had forgotten " + submission);
        }
    }

    static boolean isRetryable(@Nullable ErrorCode problem) {
        return problem == null || problem == ErrorCode.UNAVAILABLE || problem == ErrorCode.OVERLOADED;
    }

    /** A refusal's message may differ from retry to retry. */
    private static Object essence(@Nullable Outcome<?> outcome) {
        return outcome instanceof Outcome.Refused<?> refused ? refused.code() : requireNonNull(outcome);
    }
}
