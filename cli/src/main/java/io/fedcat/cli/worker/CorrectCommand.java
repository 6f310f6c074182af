package io.fedcat.cli.worker;

import io.fedcat.cli.support.ColumnOptions;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.StoreSettings;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.TableCorrector;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "correct",
        description = "Update or delete rows, by key, in one commit.",
        footer = {
            "%nA FILE has one correction to a line:",
            "  {\"key\": {\"event_id\": 7}, \"set\": {\"status\": \"lost\", \"port\": null}}",
            "  {\"key\": {\"event_id\": 8}, \"delete\": true}",
            "If the table lacks a key, the other corrections are saved and the exit code is 6, or 3 if none is."
        })
public final class CorrectCommand extends StoreCommand {
    record Corrected(int saved, List<Correction> missed) {}

    @Parameters(index = "1", arity = "0..1", paramLabel = "FILE", description = "JSON lines, or - for standard input.")
    @Nullable
    Path file;

    @Option(
            names = "--key",
            paramLabel = "COLUMN=VALUE",
            description = "In place of a FILE: the row to correct. Several rows need a FILE.")
    List<String> key = new ArrayList<>();

    @Option(
            names = "--set",
            paramLabel = "COLUMN[=VALUE]",
            description = "A new value for that row. With no value, null.")
    List<String> set = new ArrayList<>();

    @Option(names = "--delete", description = "Delete that row.")
    boolean delete;

    @Option(
            names = "--source",
            paramLabel = "NAME",
            description =
                    "A row store to look in first. If it has all the keys, their rows in other stores stay as they are.")
    @Nullable
    String source;

    @Override
    StoreSettings storeSettings() {
        return personalStoreSettings();
    }

    @Override
    void run(WorkerContext context) throws IOException {
        List<Correction> corrections = corrections();
        Table now = now();
        boolean hasRowStore = source != null || now.sources().stream().anyMatch(some -> some.kind() == SourceKind.ROWS);
        TableCorrector corrector =
                new TableCorrector(context, hasRowStore ? source(now, SourceKind.ROWS, source) : null);
        List<Correction> missed =
                source == null ? corrector.apply(corrections) : corrector.applyToRowStoreFirst(corrections);
        int saved = corrections.size() - missed.size();
        print(new Corrected(saved, missed), "Saved %d of %d corrections.".formatted(saved, corrections.size()));
        missed.forEach(correction -> note("missed " + correction.key()));
        if (!missed.isEmpty()) {
            throw ExitCode.REFUSED.failure(TableCorrector.WHY_MISSED);
        }
    }

    private List<Correction> corrections() throws IOException {
        boolean inOptions = !key.isEmpty() || !set.isEmpty() || delete;
        if (inOptions == (file != null)) {
            throw ExitCode.USAGE.failure("expected either a FILE, or --key with --set or --delete");
        }
        if (file == null) {
            return List.of(new Correction(
                    new HashMap<>(ColumnOptions.required("--key", key)),
                    new HashMap<>(ColumnOptions.optional("--set", set)),
                    delete));
        }
        try (InputStream input = open(file)) {
            return Correction.readAll(input);
        }
    }
}
