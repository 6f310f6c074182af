package io.fedcat.cli.worker;

import io.fedcat.cli.support.ColumnOptions;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.StoreSettings;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.Corrector;
import io.fedcat.workers.correct.TableCorrector;
import io.fedcat.workers.turn.TableClient;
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
            description = "Correct only this row store, and search no other store.")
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
        List<Correction> missed = source == null
                ? new TableCorrector(context, rowStoreOf(context, now)).apply(corrections)
                : new Corrector(context, source(now, SourceKind.ROWS, source)).apply(corrections);
        int saved = corrections.size() - missed.size();
        print(new Corrected(saved, missed), "Saved %d of %d corrections.".formatted(saved, corrections.size()));
        missed.forEach(correction -> note("missed " + correction.key()));
        if (!missed.isEmpty()) {
            throw ExitCode.REFUSED.failure(source == null ? TableCorrector.WHY_MISSED : Corrector.WHY_MISSED);
        }
    }

    /** An edit reaches any number of row stores. Without edits, one must be named. */
    private @Nullable String rowStoreOf(WorkerContext context, Table table) {
        long count = table.sources().stream()
                .filter(some -> some.kind() == SourceKind.ROWS)
                .count();
        boolean onlyEdits = count == 0
                || (count > 1
                        && table.editStore().isPresent()
                        && new TableClient(context).level().has(FormatLevel.LEVEL_12));
        return onlyEdits ? null : source(table, SourceKind.ROWS, null);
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
