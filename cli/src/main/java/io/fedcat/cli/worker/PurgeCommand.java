package io.fedcat.cli.worker;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.LocationsOption;
import io.fedcat.cli.support.Text;
import io.fedcat.recovery.purge.Purge;
import io.fedcat.stores.StoreSettings;
import io.fedcat.workers.WorkerContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "purge",
        description = "Erase the bytes of a table's deleted rows, and of the old versions of its updated ones.",
        footer =
                "%nIt rewrites and collects what it can, and then searches the stores. The exit code is 3 or 6 while any still has such a row, and 8 if one may where fedcat cannot erase it.")
public final class PurgeCommand extends StoreCommand {
    private static final Duration PAUSE = Duration.ofSeconds(2);

    @Option(names = "--wait", description = "Go on until the rows have moved and the horizon has passed them.")
    boolean wait;

    @Mixin
    LocationsOption locations = new LocationsOption();

    @Override
    StoreSettings storeSettings() {
        return locations.storeSettings(clientOptions());
    }

    @Override
    void run(WorkerContext context) {
        Purge purge = new Purge(context);
        Purge.Report report = purge.round();
        if (wait && report.stuck().isEmpty()) {
            report.waiting().forEach(what -> note("waiting: " + what));
        }
        if (wait) {
            report = purge.awaitEnd(report, PAUSE);
        }
        List<String> lines = new ArrayList<>();
        lines.add(
                report.isComplete()
                        ? "Erased %s, as far as fedcat reaches.".formatted(Text.count(report.rows(), "dead row"))
                        : report.rows() == 0
                                ? "Some corrected rows are still stored."
                                : "Some of %s are still stored.".formatted(Text.count(report.rows(), "dead row")));
        report.stuck().forEach(what -> lines.add("stuck: " + what));
        report.waiting().forEach(what -> lines.add("waiting: " + what));
        report.unreachable().forEach(what -> lines.add("out of reach: " + what));
        print(report, String.join("\n", lines));
        if (!report.isComplete()) {
            throw ExitCode.REFUSED.failure("the purge is not complete. Run it again"
                    + (report.stuck().isEmpty() ? " later, or with --wait" : " once nothing is stuck"));
        }
        if (report.leftOutOfReach()) {
            throw ExitCode.OUT_OF_REACH.failure("erased rows may be left out of reach. Erase them there yourself");
        }
    }
}
