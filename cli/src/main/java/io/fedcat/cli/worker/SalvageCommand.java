package io.fedcat.cli.worker;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.Text;
import io.fedcat.model.table.SourceKind;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.salvage.Salvager;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "salvage",
        description = "Find the lanes of a row store that lost writes or are damaged, and go on with what is left.")
public final class SalvageCommand extends StoreCommand {
    record Salvaged(String source, List<Integer> lanes, long positionsGivenUp) {}

    @Option(names = "--source", paramLabel = "NAME", description = "Default: the table's only row store.")
    @Nullable
    String source;

    @Option(
            names = "--accept-loss",
            description = "Give up for good what the store no longer has. Without this, nothing is changed.")
    boolean acceptLoss;

    @Option(
            names = "--keep-last-write",
            description = "Keep the last write that reached each lane, although the catalog may have refused it.")
    boolean keepLastWrite;

    @Override
    void run(WorkerContext context) {
        String rows = source(now(), SourceKind.ROWS, source);
        Salvager salvager = new Salvager(context, rows);
        SortedMap<Integer, String> broken = salvager.findBrokenLanes();
        if (broken.isEmpty()) {
            print(new Salvaged(rows, List.of(), 0), "Every lane of '%s' is sound.".formatted(rows));
            return;
        }
        broken.values().forEach(this::note);
        String lanes = Text.count(broken.size(), "lane");
        if (!acceptLoss) {
            throw ExitCode.REFUSED.failure(
                    ("%s of '%s' cannot be read, and nothing was changed. If no better copy of the store"
                                    + " exists, back this one up and add --accept-loss")
                            .formatted(lanes, rows));
        }
        long givenUp = broken.keySet().stream()
                .mapToLong(lane -> salvager.salvage(lane, keepLastWrite))
                .sum();
        print(
                new Salvaged(rows, List.copyOf(broken.keySet()), givenUp),
                "Salvaged %s of '%s', and gave up %s. Corrections that the store lost must be made again."
                        .formatted(lanes, rows, Text.count(givenUp, "position")));
    }
}
