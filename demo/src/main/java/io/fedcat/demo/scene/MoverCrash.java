package io.fedcat.demo.scene;

import io.fedcat.demo.screen.Screen.Tone;
import io.fedcat.demo.stage.Message;
import io.fedcat.demo.stage.Role;
import io.fedcat.demo.stage.WorkerProcess;

/** A mover dies between its copy and its commit. Without an atomic hand-off, the copied rows would show twice. */
public final class MoverCrash implements Scene {
    @Override
    public String title() {
        return "A mover crashes between its copy and its commit";
    }

    @Override
    public void play(World world) {
        WorkerProcess mover = world.stage().startWorker("mover-3", Role.ONE_HAND_OFF);
        Message copy = world.awaitCopy(mover);
        mover.close();
        world.screen()
                .tell(
                        Tone.FAULT,
                        "It is killed (SIGKILL) before it can commit. Those rows are now on disk twice, but no cut names its files.");
        world.awaitTakeover(copy);
    }
}
