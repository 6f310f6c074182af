package io.fedcat.demo.scene;

import io.fedcat.demo.screen.Screen;
import io.fedcat.demo.screen.Screen.Tone;
import io.fedcat.local.LocalNode;
import java.time.Duration;
import java.util.Optional;

/** The catalog loses its leader while everything else goes on. */
public final class LeaderKill implements Scene {
    @Override
    public String title() {
        return "The catalog's leader dies";
    }

    @Override
    public void play(World world) {
        Screen screen = world.screen();
        LocalNode leader = world.cluster().leader();
        Duration killedAt = screen.elapsed();
        leader.kill();
        screen.tell(Tone.FAULT, "Node " + leader.name() + " leads the catalog. It is killed (SIGKILL).");

        long version = world.cut().version();
        world.stage().await("a new commit", () -> Optional.of(world.cut()).filter(cut -> cut.version() > version));
        double gap = screen.elapsed().minus(killedAt).toMillis() / 1000.0;
        screen.tell(
                Tone.PLAIN,
                Screen.format(
                        "The other two elect %s. Cuts and commits flow again after %.1f s.",
                        world.cluster().leader().name(), gap));

        world.stage().start(leader);
        leader.awaitServing();
        screen.tell(Tone.PLAIN, leader.name() + " is restarted, catches up, and serves again.");
    }
}
