package io.fedcat.harness.torture.scenario;

import io.fedcat.harness.torture.checks.OutageCheck;
import io.fedcat.harness.torture.checks.RushCheck;
import io.fedcat.harness.torture.checks.StormCheck;
import io.fedcat.harness.torture.history.Event.Setup;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.model.FormatLevel;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;

/** What a run does. */
public enum Scenario {
    FAULTS("faults"),
    RUSH(RushCheck.SCENARIO),
    OUTAGE(OutageCheck.SCENARIO),
    CACHE("cache"),
    EDITS("edits"),
    RESTORE("restore"),
    SCHEMA_STORM(StormCheck.SCENARIO),
    PIN("pin"),
    PIN_WITHOUT_MAJORITY("pin-without-majority");

    private final String label;

    Scenario(String label) {
        this.label = label;
    }

    /** Plays it, and leaves its history in the plan's directory. A run that breaks off says so there. */
    public void play(Plan plan, PrintWriter log) throws IOException {
        Files.createDirectories(plan.scratch());
        try (Recorder recorder = new Recorder(plan.history())) {
            boolean ownCluster = plan.catalog().isEmpty();
            recorder.record(new Setup(
                    label,
                    plan.seed(),
                    ownCluster ? plan.voters() : plan.catalog().size(),
                    // The commits of an outage's peak load are checked as they happen, and are not in the history.
                    ownCluster && this != OUTAGE,
                    plan.earlierJars().isPresent() && !plan.earlierLevel().has(FormatLevel.LEVEL_18)));
            try (Stage stage = Stage.set(plan, recorder)) {
                switch (this) {
                    case FAULTS -> FaultRun.play(stage, log);
                    case RUSH -> RushRun.play(stage, log);
                    case OUTAGE -> new OutageRun(stage, log).play();
                    case CACHE -> new CacheRun(stage, log).play();
                    case EDITS -> new EditsRun(stage, log).play();
                    case RESTORE -> RestoreRun.play(stage, log);
                    case SCHEMA_STORM -> new SchemaStorm(stage).play(log);
                    case PIN, PIN_WITHOUT_MAJORITY -> PinRun.play(stage, this == PIN, log);
                }
            } catch (RuntimeException e) {
                e.printStackTrace(log);
                recorder.recordUnmet(Promise.SCENARIO, "the run to reach its end; found " + e);
            }
        }
    }

    @Override
    public String toString() {
        return label;
    }
}
