package io.fedcat.cli.worker;

import io.fedcat.model.table.SourceKind;
import io.fedcat.workers.Worker;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.fold.Folder;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "folder", description = "Keep folding a file store's manifests, and compacting its small files.")
public final class FolderCommand extends WorkerCommand {
    private static final int MIB = 1 << 20;

    @Option(names = "--source", paramLabel = "NAME", description = "Default: the table's only file store.")
    @Nullable
    String source;

    @Option(names = "--every", paramLabel = "TIME", description = "The pause between rounds. Default: 10s.")
    Duration every = Folder.DEFAULT_EVERY;

    @Option(
            names = "--file-mib",
            paramLabel = "N",
            description = "The size of file to compact towards; 0 for no compaction. Default: 128.")
    long fileMib = Folder.DEFAULT_TARGET_BYTES / MIB;

    /**
     * It lets the front show a table whose files an earlier release wrote. It is off because it reads every file's footer, at a
     * cost that was not measured. Turn it on when the front asks for it. See journal/bugs/queries/stock-engines-lost-moved-rows.md.
     */
    @Option(
            names = "--rewrite",
            description = "Also write again the files in which stock engines would lose rows, or Polars would fail.")
    boolean rewrite;

    @Override
    List<Worker> workers(WorkerContext context) {
        return List.of(new Folder(context, source(now(), SourceKind.FILES, source), every, fileMib * MIB, rewrite));
    }
}
