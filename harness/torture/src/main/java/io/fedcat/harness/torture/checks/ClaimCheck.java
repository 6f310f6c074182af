package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.checks.model.Need;
import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Looks for one order of all grants, renewals, releases and commits in which every claim is used only while it lives.
 * Tokens order the grants, and versions the commits; each claim ties the two orders together.
 */
final class ClaimCheck {
    private record Lane(TableName table, String source, ClaimKind kind, int lane) {
        static List<Lane> of(TableName table, String source, ClaimKind kind, LaneSet lanes) {
            return (lanes.isEmpty() ? IntStream.of(0) : lanes.stream())
                    .mapToObj(lane -> new Lane(table, source, kind, lane))
                    .toList();
        }
    }

    private final Evidence evidence;
    private final Ledger ledger;
    private final Findings findings;
    private final Precedence order = new Precedence();
    private final NavigableMap<Long, Tenure> tenures = new TreeMap<>();
    private final Map<Lane, List<Tenure>> holders = new HashMap<>();

    ClaimCheck(Evidence evidence, Findings findings) {
        this.evidence = evidence;
        this.ledger = evidence.ledger();
        this.findings = findings;
    }

    void run() {
        addGrants();
        addCommits();
        ledger.of(RenewClaims.class).forEach(this::addRenewal);
        ledger.of(ReleaseClaim.class).forEach(this::addRelease);
        new ClaimListings(evidence.recording(), order, findings).addTo(tenures);
        tenures.values().forEach(this::addExpiry);
        ledger.of(Commit.class).forEach(this::addRefusedCommit);
        ledger.of(AcquireClaim.class).filter(ask -> ask.refusal().isPresent()).forEach(this::checkRefusedGrant);
        tenures.values().forEach(tenure -> tenure.placeEnd(order));
        order.contradictions().forEach(chain -> new Contradiction(chain).reportTo(findings));
    }

    private void addGrants() {
        long certainUntil = ledger.certainUntil();
        ledger.of(AcquireClaim.class)
                .forEach(ask -> ask.receipt(Receipt.Granted.class).ifPresent(receipt -> {
                    Tenure other = tenures.put(
                            receipt.claim().token(), new Tenure(receipt.claim(), ask, moment(ask), certainUntil));
                    if (other != null) {
                        findings.violated(
                                Promise.TOKENS_RISE, "one token was granted to " + other.grant() + " and to " + ask);
                    }
                }));
        new Rising(tenures.values().stream()
                        .map(Tenure::grant)
                        .map(grant -> new Rising.Reading(
                                grant.sent(),
                                grant.decided(),
                                grant.receipt(Receipt.Granted.class)
                                        .orElseThrow()
                                        .claim()
                                        .token(),
                                grant)))
                .expectNeverBack(Promise.TOKENS_RISE, "token", findings);
        chain(tenures.values().stream().map(Tenure::granted).toList());
        tenures.values().forEach(this::succeed);
    }

    private void succeed(Tenure next) {
        Claim claim = next.claim();
        for (Lane lane : Lane.of(claim.table(), claim.source(), claim.kind(), claim.lanes())) {
            List<Tenure> earlier = holders.computeIfAbsent(lane, key -> new ArrayList<>());
            if (!earlier.isEmpty()) {
                Tenure last = earlier.get(earlier.size() - 1);
                last.endedAt(next.granted());
                if (((AcquireClaim) next.grant().request()).force()) {
                    last.mayEndBy(next.grant());
                }
                findings.kept(Promise.ONE_HOLDER);
            }
            earlier.add(next);
        }
    }

    private void addCommits() {
        List<Precedence.Moment> commits = new ArrayList<>();
        ledger.commits().forEach((version, saved) -> {
            // Reads narrow a commit down: a cut without it shows that it came later, such as after a takeover.
            long earliest = Math.max(saved.sent(), evidence.versions().belowUntil(version));
            long latest = evidence.versions().reachedBy(version);
            Precedence.Moment moment = earliest <= latest ? order.add(saved, earliest, latest) : moment(saved);
            commits.add(moment);
            for (Need need : Need.of(saved.commit())) {
                findings.expect(
                        Promise.FENCED,
                        isCovered(need),
                        () -> "no claim that was granted covers " + need + " in " + saved);
                tenure(need.token()).ifPresent(tenure -> tenure.liveAt(moment));
            }
            saved.commit().changes().stream()
                    .filter(DropTable.class::isInstance)
                    .forEach(drop -> addDrop(drop.table(), saved, moment));
        });
        chain(commits);
    }

    private void addDrop(TableName table, Submission drop, Precedence.Moment moment) {
        for (Tenure tenure : tenures.values()) {
            if (tenure.claim().table().equals(table) && tenure.mayBeLiveDuring(drop)) {
                tenure.mayEndBy(drop);
                if (tenure.grant().decided() < drop.sent()) {
                    tenure.endedAt(moment);
                }
            }
        }
    }

    private void addRenewal(Submission renewal) {
        renewal.receipt(Receipt.Renewed.class).ifPresent(receipt -> {
            Precedence.Moment moment = moment(renewal);
            for (long token : ((RenewClaims) renewal.request()).tokens()) {
                tenure(token).ifPresent(tenure -> {
                    if (receipt.ended().contains(token)) {
                        tenure.endedAt(moment);
                    } else {
                        tenure.liveAt(moment);
                        tenure.renewedBy(renewal);
                    }
                    findings.kept(Promise.ENDED_FOR_GOOD);
                });
            }
        });
    }

    private void addRelease(Submission release) {
        tenure(((ReleaseClaim) release.request()).token()).ifPresent(tenure -> {
            if (release.receipt(Receipt.Released.class).isPresent()) {
                tenure.liveAt(moment(release));
                tenure.mayEndBy(release);
            }
            tenure.endedAt(moment(release));
        });
    }

    /** The history shows when a claim is due to expire only if it was never renewed. */
    private void addExpiry(Tenure tenure) {
        if (!tenure.wasRenewed() && ledger.certainUntil() == Long.MAX_VALUE) {
            long expiresAtMs = tenure.claim().expiresAtMs();
            long due = evidence.clock().reachedBy(expiresAtMs);
            tenure.endedAt(order.add("the catalog clock reaching " + expiresAtMs + " by " + Call.at(due), 0, due));
        }
    }

    private void addRefusedCommit(Submission commit) {
        List<Need> needs = Need.of(commit.commit());
        if (commit.isRefused(ErrorCode.CLAIM_MISMATCH)) {
            findings.expect(
                    Promise.NO_NEEDLESS_REFUSAL,
                    !needs.stream().allMatch(this::isCovered),
                    () -> "its claims cover " + commit);
        } else if (commit.isRefused(ErrorCode.CLAIM_ENDED)) {
            List<Tenure> named = needs.stream()
                    .flatMap(need -> tenure(need.token()).stream())
                    .distinct()
                    .toList();
            List<Tenure> suspects = named.stream()
                    .filter(tenure -> tenure.soonestEnd() <= commit.decided())
                    .toList();
            findings.expect(Promise.CLAIM_LASTS, !suspects.isEmpty(), () -> commit + " came before " + named);
            if (suspects.size() == 1) {
                suspects.get(0).endedAt(moment(commit));
            }
        }
    }

    private void checkRefusedGrant(Submission refused) {
        AcquireClaim ask = (AcquireClaim) refused.request();
        boolean rival = Lane.of(ask.table(), ask.source(), ask.kind(), ask.lanes()).stream()
                .flatMap(lane -> holders.getOrDefault(lane, List.of()).stream())
                .anyMatch(tenure -> tenure.mayBeLiveDuring(refused));
        findings.expect(
                Promise.NO_NEEDLESS_REFUSAL,
                refused.isRefused(ErrorCode.CLAIM_HELD)
                        && !ask.force()
                        && (rival || refused.decided() > ledger.certainUntil()),
                () -> "no live claim stood in the way of " + refused);
    }

    private boolean isCovered(Need need) {
        return tenure(need.token())
                .filter(tenure -> need.isCoveredBy(tenure.claim()))
                .isPresent();
    }

    private Optional<Tenure> tenure(long token) {
        return Optional.ofNullable(tenures.get(token));
    }

    private Precedence.Moment moment(Submission submission) {
        return order.add(submission, submission.sent(), submission.decided());
    }

    private static void chain(List<Precedence.Moment> moments) {
        for (int i = 1; i < moments.size(); i++) {
            moments.get(i - 1).precedes(moments.get(i));
        }
    }
}
