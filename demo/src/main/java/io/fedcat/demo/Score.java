package io.fedcat.demo;

import io.fedcat.demo.check.Tally;
import io.fedcat.demo.scene.ColumnAdded;
import io.fedcat.demo.scene.LeaderKill;
import io.fedcat.demo.scene.MoverCrash;
import io.fedcat.demo.scene.MoverFreeze;
import io.fedcat.demo.scene.Scene;
import io.fedcat.demo.screen.Progress;
import io.fedcat.demo.traffic.Ledger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Gathers what a run has seen into its report. The verdict is made here and nowhere else. */
final class Score {
    private final Ledger ledger;
    private final List<Scene> played = new ArrayList<>();
    private final List<String> problems = new ArrayList<>();

    Score(Ledger ledger) {
        this.ledger = ledger;
    }

    void played(Scene scene) {
        played.add(scene);
    }

    void problem(String problem) {
        problems.add(problem);
    }

    DemoReport report(Progress progress, Duration elapsed) {
        Tally tally = progress.tally();
        List<String> all = Stream.concat(Stream.ofNullable(tally.firstMistake()), problems.stream())
                .toList();
        return new DemoReport(
                all.isEmpty(),
                all,
                elapsed.toSeconds(),
                ledger.size(),
                ledger.confirmedAmendments(),
                tally.queries(),
                tally.wrong(),
                tally.unanswered(),
                progress.handOffs(),
                count(MoverCrash.class),
                count(MoverFreeze.class),
                count(ColumnAdded.class),
                count(LeaderKill.class));
    }

    private long count(Class<? extends Scene> kind) {
        return played.stream().filter(kind::isInstance).count();
    }
}
