package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.checks.model.Rules;
import io.fedcat.harness.torture.checks.model.TableState;
import io.fedcat.harness.torture.history.Event.FailedRead;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.TableName;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** A catalog that refused everything would break no other promise. So each refusal must have had a reason. */
record RefusalCheck(Evidence evidence, Findings findings) {
    void run() {
        evidence.ledger()
                .of(Commit.class)
                .filter(commit ->
                        !commit.isRefused(ErrorCode.CLAIM_ENDED) && !commit.isRefused(ErrorCode.CLAIM_MISMATCH))
                .forEach(commit -> commit.refusal().ifPresent(code -> check(commit, code)));
        evidence.recording()
                .all(FailedRead.class)
                .filter(read -> read.problem() != ErrorCode.BELOW_HORIZON && read.problem() != ErrorCode.UNKNOWN_PIN)
                .forEach(read -> findings.expect(
                        Promise.TRUE_ERRORS, Ledger.isRetryable(read.problem()), () -> "a sound read failed: " + read));
    }

    private void check(Submission refused, ErrorCode code) {
        long least = evidence.versions().least(refused.sent());
        long most = evidence.versions().most(refused.decided());
        if (!evidence.replay().covers(most) || new Excuses(evidence).cover(refused, code, most)) {
            return;
        }
        Stream<Long> changes = refused.commit().changes().stream()
                .flatMap(change -> evidence.replay().versions(change.table(), least, most).stream());
        findings.expect(
                Promise.NO_NEEDLESS_REFUSAL,
                Stream.concat(Stream.of(least), changes)
                        .anyMatch(version -> hasReason(refused.commit(), code, version)),
                () -> "no version from %d to %d gives a reason to refuse %s".formatted(least, most, refused));
    }

    private boolean hasReason(Commit commit, ErrorCode code, long version) {
        Function<TableName, Optional<TableState>> tables =
                table -> evidence.replay().at(table, version);
        return !Rules.judge(commit, version + 1, tables).breaches().isEmpty()
                || commit.changes().stream()
                        .anyMatch(change -> tables.apply(change.table())
                                .filter(state -> Rules.mayRefuse(state, change, code))
                                .isPresent());
    }
}
