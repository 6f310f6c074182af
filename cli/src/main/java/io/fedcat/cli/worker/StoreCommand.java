package io.fedcat.cli.worker;

import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.event.Event;
import io.fedcat.workers.event.Step;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that works on the stores of one table. */
abstract class StoreCommand extends CatalogCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "TABLE")
    TableName table;

    @Option(
            names = "--claim-ttl",
            paramLabel = "TIME",
            description = "How long others must wait if this process dies or freezes. Default: 10s.")
    Duration claimTtl = WorkerContext.DEFAULT_CLAIM_TTL;

    @Override
    public final Integer call() throws IOException {
        try (Stores stores = new Stores(storeSettings())) {
            WorkerContext context =
                    WorkerContext.of(catalog(), stores, table, user()).withClaimTtl(claimTtl);
            run(context.withListener(context.listener().andThen(this::noteChange)));
        }
        return 0;
    }

    abstract StoreSettings storeSettings();

    abstract void run(WorkerContext context) throws IOException;

    /** The table as it is now, to choose sources by. */
    final Table now() {
        return catalog().cut(table).join().table();
    }

    /** The source that the user named, or else the table's only one of this kind that fedcat writes to. */
    static String source(Table table, SourceKind kind, @Nullable String named) {
        List<String> candidates = table.sources().stream()
                .filter(source -> source.kind() == kind && !source.showsAttachedTable())
                .map(Source::name)
                .toList();
        if (named == null ? candidates.size() != 1 : !candidates.contains(named)) {
            throw ExitCode.USAGE.failure("expected one source of kind %s; %s has %s. Name one with --source"
                    .formatted(kind, table.name(), candidates.isEmpty() ? "none" : candidates));
        }
        return named == null ? candidates.get(0) : named;
    }

    private void noteChange(Event event) {
        if (event.step() == Step.SAVED || event.step() == Step.PUBLISHED) {
            changed();
        }
    }

    /** The file or directory itself, or else a copy of what a pipe gives. */
    static Path seekable(Path file, Path copy) throws IOException {
        if (isStored(file)) {
            return file;
        }
        try (InputStream input = open(file)) {
            Files.copy(input, copy);
        }
        return copy;
    }

    /** Whether it can be listed. A name such as /dev/stdin may lead to a file that has been deleted, as a shell's here-document is. */
    static boolean isStored(Path file) throws IOException {
        try {
            return !file.toString().equals("-") && (Files.isRegularFile(file.toRealPath()) || Files.isDirectory(file));
        } catch (NoSuchFileException nameless) {
            return false;
        }
    }

    static InputStream open(Path file) throws IOException {
        return file.toString().equals("-") ? System.in : Files.newInputStream(file);
    }
}
