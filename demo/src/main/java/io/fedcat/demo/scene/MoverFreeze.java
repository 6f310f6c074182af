package io.fedcat.demo.scene;

import io.fedcat.demo.screen.Screen;
import io.fedcat.demo.screen.Screen.Tone;
import io.fedcat.demo.stage.DemoFailure;
import io.fedcat.demo.stage.Message;
import io.fedcat.demo.stage.Role;
import io.fedcat.demo.stage.WorkerProcess;
import io.fedcat.local.Signals;
import io.fedcat.model.error.ErrorCode;
import java.time.Duration;

/** A mover freezes past its claim. Without fencing, the stale mover's commit would advance the log a second time. */
public final class MoverFreeze implements Scene {
    private static final Duration FREEZE = Duration.ofSeconds(20);

    @Override
    public String title() {
        return "A mover freezes for " + FREEZE.toSeconds() + " seconds, past its claim";
    }

    @Override
    public void play(World world) {
        Screen screen = world.screen();
        WorkerProcess mover = world.stage().startWorker("mover-4", Role.ONE_HAND_OFF);
        Message copy = world.awaitCopy(mover);
        Signals.freeze(mover.handle().pid());
        Duration frozenAt = screen.elapsed();
        screen.tell(Tone.FAULT, "It is frozen (SIGSTOP) just before its commit.");
        world.awaitTakeover(copy);
        world.stage().pause(frozenAt.plus(FREEZE).minus(screen.elapsed()));

        mover.letCommit();
        Signals.thaw(mover.handle().pid());
        screen.tell(
                Tone.FAULT,
                Screen.format("%s wakes, unaware, and sends its commit under token %d.", mover.name(), copy.token()));
        Message outcome = world.awaitSteps(mover, 1, "hear from the catalog", Message::hasOutcome)
                .get(0);
        if (outcome.refusal() != ErrorCode.CLAIM_ENDED) {
            throw new DemoFailure("Expected the stale commit to be refused for its claim; found " + outcome);
        }
        screen.tell(Tone.PLAIN, "The catalog refuses it: claim_ended. Nothing changes.");
    }
}
