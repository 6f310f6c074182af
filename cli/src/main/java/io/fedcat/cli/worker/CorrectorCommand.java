package io.fedcat.cli.worker;

import io.fedcat.model.table.SourceKind;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.correct.Inbox;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "corrector", description = "Keep applying the files of corrections that appear in a directory.")
public final class CorrectorCommand extends WorkerCommand {
    @Option(names = "--source", paramLabel = "NAME", description = "Default: the table's only row store.")
    @Nullable
    String source;

    @Option(
            names = "--inbox",
            required = true,
            paramLabel = "DIR",
            description = "Move *.jsonl files here, of the form that 'fedcat correct' reads. Each is one commit, and"
                    + " ends up in DIR/done or DIR/rejected.")
    Path inbox;

    @Override
    List<Worker> workers(WorkerContext context) {
        return List.of(new Inbox(context, source(now(), SourceKind.ROWS, source), inbox));
    }
}
