package io.fedcat.cli.worker;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.ProgressBar;
import io.fedcat.cli.support.Text;
import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.TemporaryDirectories;
import io.fedcat.stores.StoreSettings;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.load.Load;
import io.fedcat.workers.turn.UnknownOutcomeException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "load",
        description =
                "Backfill from Parquet or CSV, straight into the file store. It skips the files that were loaded before.")
public final class LoadCommand extends StoreCommand {
    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "PATH",
            description =
                    "Files, directories of them, or - for standard input. Values go by column name, which CSV gives in its first line.")
    List<Path> paths = new ArrayList<>();

    @Option(
            names = "--format",
            paramLabel = "csv|parquet",
            description = "Default: csv for *.csv and *.csv.gz, and otherwise parquet.")
    Load.@Nullable Format format;

    @Option(
            names = "--again",
            paramLabel = "NAME",
            description = "Also load the files that were loaded before, once more for each new name.")
    @Nullable
    String again;

    @Option(
            names = "--ignore-column",
            paramLabel = "NAME",
            split = ",",
            description = "Leave out this column of the files.")
    List<String> ignored = new ArrayList<>();

    @Option(
            names = "--copies",
            paramLabel = "skip|load",
            description = "What to do with a new file that equals a loaded one. Default: refuse it.")
    Load.Copies equalFiles = Load.Copies.REFUSE;

    @Mixin
    CsvOptions csv = new CsvOptions();

    @Override
    StoreSettings storeSettings() {
        return personalStoreSettings();
    }

    @Override
    void run(WorkerContext context) throws IOException {
        Load load = new Load(context, new Load.Options(format, again, ignored, csv.emptyRows, csv.dates, equalFiles));
        Path copies = TemporaryDirectories.create("input");
        Load.Result result;
        try (ProgressBar bar = new ProgressBar(err())) {
            List<Path> files = new ArrayList<>();
            List<Path> fromPipes = new ArrayList<>();
            for (Path path : paths) {
                if (!Files.exists(path) && path.toString().matches("\\w+:/.*")) {
                    throw ExitCode.USAGE.failure(
                            "expected local files; found a URL. Copy them here, or mount their bucket");
                }
                Path file = seekable(path, copies.resolve("input-" + (fromPipes.size() + 1)));
                (file.equals(path) ? files : fromPipes).add(file);
            }
            result = load.run(files, fromPipes, bar::show);
        } catch (RuntimeException e) {
            if (load.rowsDone() > 0 || e instanceof UnknownOutcomeException) {
                note(
                        "at least %s were loaded, and stay. The same command, run again, goes on from there and doubles no row"
                                .formatted(Text.count(load.rowsDone(), "row")));
            }
            throw e;
        } finally {
            Disk.deleteTree(copies);
        }
        String skipped = result.skippedFiles() == 0
                ? ""
                : " Skipped %s that had been loaded before.".formatted(Text.count(result.skippedFiles(), "file"));
        print(
                result,
                "Loaded %s from %s into %s.%s"
                        .formatted(
                                Text.count(result.rows(), "row"), Text.count(result.files(), "file"), table, skipped));
    }
}
