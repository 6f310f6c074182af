package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.Demand;
import io.fedcat.harness.torture.history.Recording;

/** Holds a history to every promise. It looks at nothing else, so a saved history always gets the same verdict. */
public final class Judge {
    private Judge() {}

    public static Findings judge(Recording recording) {
        Findings findings = new Findings();
        Evidence evidence = Evidence.of(recording, findings);
        new OrderCheck(evidence, findings).run();
        new CutCheck(evidence, findings).run();
        new RefusalCheck(evidence, findings).run();
        new ClaimCheck(evidence, findings).run();
        new MajorityCheck(recording, findings).run();
        new OverloadCheck(recording, findings).run();
        new DepartureCheck(recording, findings).run();
        new PinCheck(evidence, findings).run();
        new RetentionCheck(evidence, findings).run();
        new FeedCheck(evidence, findings).run();
        new RowCheck(evidence, findings).run();
        EditCheck.run(evidence, findings);
        new FrontCheck(evidence, findings).run();
        new RestoreCheck(evidence, findings).run();
        new StormCheck(evidence, findings).run();
        new OutageCheck(recording, findings).run();
        RushCheck.run(recording, findings);
        recording
                .all(Demand.class)
                .forEach(demand -> findings.expect(
                        demand.promise(),
                        demand.met(),
                        () -> "from %s to %s, expected %s"
                                .formatted(Call.at(demand.from()), Call.at(demand.to()), demand.what())));
        return findings;
    }
}
