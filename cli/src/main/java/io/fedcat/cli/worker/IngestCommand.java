package io.fedcat.cli.worker;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.Text;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.input.InputFormat;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "ingest", description = "Add rows from JSON lines or CSV. They are visible when it ends.")
public final class IngestCommand extends StoreCommand {
    private static final int BATCH_ROWS = 50_000;

    enum Format {
        JSON,
        CSV
    }

    record Ingested(String source, long rows) {}

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "FILE",
            description = "Values go by column name, which CSV gives in its first line. Default: standard input.")
    Path file = Path.of("-");

    @Option(names = "--format", paramLabel = "json|csv", description = "Default: csv for *.csv, and otherwise json.")
    @Nullable
    Format format;

    @Option(
            names = "--source",
            paramLabel = "NAME",
            description = "A log, or a row store, where rows can be corrected. Default: the table's first of either.")
    @Nullable
    String source;

    @Override
    void run(WorkerContext context) throws IOException {
        Table now = now();
        String into = source == null ? firstWithLanes(now) : now.source(source).name();
        Ingester ingester = new Ingester(context, into);
        try (InputStream input = open(file)) {
            Iterator<Map<String, ?>> rows = inputFormat().rows(input).iterator();
            while (rows.hasNext()) {
                ingester.write(nextBatch(rows));
            }
        } catch (RuntimeException e) {
            if (ingester.ingested() > 0) {
                note("the first %d rows were ingested, and stay".formatted(ingester.ingested()));
            }
            throw e;
        }
        print(
                new Ingested(into, ingester.ingested()),
                "Ingested %s into '%s' of %s.".formatted(Text.count(ingester.ingested(), "row"), into, now.name()));
    }

    private InputFormat inputFormat() {
        boolean csv = format == null ? file.toString().toLowerCase(Locale.ROOT).endsWith(".csv") : format == Format.CSV;
        return csv ? InputFormat.CSV : InputFormat.JSON_LINES;
    }

    private static List<Map<String, ?>> nextBatch(Iterator<Map<String, ?>> rows) {
        List<Map<String, ?>> batch = new ArrayList<>();
        while (batch.size() < BATCH_ROWS && rows.hasNext()) {
            batch.add(rows.next());
        }
        return batch;
    }

    private static String firstWithLanes(Table table) {
        return table.sources().stream()
                .filter(candidate -> candidate.kind() != SourceKind.FILES)
                .map(Source::name)
                .findFirst()
                .orElseThrow(() -> ExitCode.USAGE.failure(
                        "expected a log or a row store to ingest into; " + table.name() + " has neither"));
    }
}
