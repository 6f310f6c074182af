package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.history.Promise;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.request.Commit;
import java.util.List;

/** For a schema storm: that the history really shows the load which the scenario names, and no refused hand-off. */
public final class StormCheck {
    public static final String SCENARIO = "schema-storm";
    public static final int COLUMNS = 20;
    public static final int HAND_OFFS = 64;
    public static final int CUTS_PER_SECOND = 50_000;

    private final Evidence evidence;
    private final Findings findings;

    StormCheck(Evidence evidence, Findings findings) {
        this.evidence = evidence;
        this.findings = findings;
    }

    void run() {
        if (!evidence.recording().setup().scenario().equals(SCENARIO)) {
            return;
        }
        evidence.ledger()
                .of(Commit.class)
                .filter(commit -> first(commit) instanceof HandOff)
                .forEach(handOff -> findings.expect(
                        Promise.NO_NEEDLESS_REFUSAL,
                        handOff.refusal().isEmpty(),
                        () -> "a hand-off was refused: " + handOff));
        List<Submission> alters = evidence.ledger().commits().values().stream()
                .filter(saved -> first(saved) instanceof Alter && inFlightAt(saved.version()) >= HAND_OFFS)
                .toList();
        findings.measure("columns added with " + HAND_OFFS + " hand-offs in flight", alters.size());
        findings.expect(
                Promise.SCENARIO,
                alters.size() >= COLUMNS,
                () -> "only %d columns were added with %d hand-offs in flight".formatted(alters.size(), HAND_OFFS));
        if (!alters.isEmpty()) {
            long from = alters.get(0).sent();
            long to = alters.get(alters.size() - 1).decided();
            long cuts = evidence.recording()
                    .freshCuts()
                    .filter(cut -> cut.call().received() >= from && cut.call().received() <= to)
                    .count();
            long rate = cuts * 1_000_000 / (to - from);
            findings.measure("cuts a second while columns were added", rate);
            findings.expect(
                    Promise.SCENARIO, rate >= CUTS_PER_SECOND, () -> "only " + rate + " cuts a second were served");
        }
    }

    /** Those that were copied under an older schema than this version's, and saved after it. */
    private long inFlightAt(long version) {
        return evidence.ledger().commits().tailMap(version).values().stream()
                .filter(saved -> first(saved) instanceof HandOff handOff && handOff.schemaId() < version)
                .count();
    }

    private static Change first(Submission commit) {
        return commit.commit().changes().get(0);
    }
}
