package io.fedcat.harness.torture.workload.rows;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.Scan;
import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.history.Route;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.harness.torture.workload.Dice;
import io.fedcat.harness.torture.workload.JavaClient;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.exceptions.ServiceUnavailableException;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.rest.RESTCatalog;
import org.jspecify.annotations.Nullable;

/**
 * Reads the table through the fronts with Iceberg's own Java client, which loads each snapshot and plans its files under filters.
 * The planned files are read by their field ids, and the scan is judged as any other.
 */
public final class IcebergReader implements AutoCloseable {
    private static final String NAME = "iceberg reader";
    private static final String FRONTS_PIN_HOLDER = "iceberg-rest";
    private static final long VERSION_PIN_MICROS = Duration.ofMinutes(10).toNanos() / 1000;
    private static final long END_OF_PIN_MICROS = Duration.ofMillis(1500).toNanos() / 1000;
    private static final int OLDEST_VERSION_MS = 4000;

    /** Longer than the usual retention of a run and a round of its collectors. */
    private static final Duration SLOW_QUERY = Duration.ofSeconds(8);

    /** @param real the table in a cut that was taken before the front was asked */
    private record Loaded(BaseTable table, FrontSnapshot snapshot, Table real, long asked, long pinnedUntil) {}

    private final Wire wire;
    private final Scanner scanner;
    private final List<WorkerProcess> fronts;
    private final Map<String, RESTCatalog> catalogsByUrl = new ConcurrentHashMap<>();
    private final Queue<Loaded> kept = new ArrayDeque<>();

    public IcebergReader(Wire wire, Scanner scanner, List<WorkerProcess> fronts) {
        this.wire = wire;
        this.scanner = scanner;
        this.fronts = fronts;
    }

    /** Only loads, so that many requests overlap. */
    public void load(Random random) {
        loadFresh(random);
    }

    /** Returns whether a snapshot was read to its end. */
    public boolean scanNow(Random random) {
        return loadFresh(random)
                .filter(loaded -> scan(loaded, random).failure() == null)
                .isPresent();
    }

    /** Keeps one more snapshot, and scans those whose pins are about to end. One thread at a time may call it. */
    public void scanAtEndOfPin(Random random) {
        while (!kept.isEmpty() && kept.element().pinnedUntil() - wire.recorder().now() < END_OF_PIN_MICROS) {
            scan(kept.remove(), random);
        }
        loadFresh(random).ifPresent(kept::add);
    }

    /** Names an earlier version, and scans it when only the front's pin still holds that version. */
    public void scanAtVersion(Random random) {
        scanner.cut().ifPresent(earlier -> {
            Pace.sleepUpTo(OLDEST_VERSION_MS, random);
            load(earlier, earlier.cut().version(), random).ifPresent(loaded -> {
                Pace.sleep(SLOW_QUERY);
                scan(loaded, random);
            });
        });
        releaseFrontsPins(random);
    }

    @Override
    public void close() {
        for (RESTCatalog catalog : catalogsByUrl.values()) {
            try {
                catalog.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** They would hold the horizon for the rest of the run, and nothing would be collected. */
    private void releaseFrontsPins(Random random) {
        wire.reads().pins(NAME, wire.anyNode(random)).join().stream()
                .flatMap(listed -> listed.pins().stream())
                .filter(pin -> pin.holder().equals(FRONTS_PIN_HOLDER))
                .forEach(pin -> wire.writes().submit(NAME, new ReleasePin(pin.name()), random));
    }

    private Optional<Loaded> loadFresh(Random random) {
        return scanner.cut().flatMap(earlier -> load(earlier, null, random));
    }

    private Optional<Loaded> load(JavaClient.Held earlier, @Nullable Long version, Random random) {
        WorkerProcess front = Dice.any(fronts, random);
        Optional<String> url = front.front();
        if (url.isEmpty()) {
            return Optional.empty();
        }
        Table real = earlier.cut().table();
        String name = real.name().name() + (version == null ? "" : "-at-" + version);
        long asked = wire.recorder().now();
        BaseTable table;
        try {
            table = (BaseTable) catalogsByUrl
                    .computeIfAbsent(url.get(), IcebergReader::connect)
                    .loadTable(TableIdentifier.of(real.name().namespace(), name));
        } catch (ServiceUnavailableException withoutAMajority) {
            return Optional.empty();
        } catch (RESTException e) {
            boolean killedOrFrozen = e.getCause() instanceof IOException;
            if (!killedOrFrozen) {
                wire.recorder().record(FrontScanner.errorOfFront(earlier, asked, wire.recorder(), e.toString()));
            }
            return Optional.empty();
        }
        FrontSnapshot snapshot = describe(table);
        Call call = new Call(NAME, front.toString(), asked, wire.recorder().now(), Call.OK);
        wire.recorder().record(snapshot.asEvent(call, real, version));
        long pinnedUntil = version == null ? earlier.pinnedUntil() : asked + VERSION_PIN_MICROS;
        return Optional.of(new Loaded(table, snapshot, real, asked, pinnedUntil));
    }

    private Scan scan(Loaded loaded, Random random) {
        JavaClient.Held held = loaded.snapshot().asCut(loaded.real(), loaded.pinnedUntil());
        TableScan all = TableScan.of(held.cut().table());
        Map<String, PositionDeleteIndex> vectors = new HashMap<>();
        BiPredicate<Split, Long> deleted = (split, row) -> vectors.getOrDefault(
                        ((Split.OfFile) split).file().path(), PositionDeleteIndex.empty())
                .isDeleted(row);
        List<Scanner.Part> parts = Slice.partition(loaded.real(), random).stream()
                .map(slice ->
                        new Scanner.Part(all, () -> plan(loaded.table(), slice, vectors), slice::contains, deleted))
                .toList();
        return scanner.scan(held, new Route(Route.Kind.FRONT, loaded.asked()), parts);
    }

    /** @param vectors gets the deletion vector of each planned file that has one */
    private static Stream<Split> plan(BaseTable table, Slice slice, Map<String, PositionDeleteIndex> vectors) {
        List<DataFile> files = new ArrayList<>();
        try (CloseableIterable<FileScanTask> tasks =
                table.newScan().filter(slice.asExpression()).planFiles()) {
            for (FileScanTask task : tasks) {
                org.apache.iceberg.DataFile file = task.file();
                // An engine that is told too small a size skips the rest of the file without an error.
                if (Files.size(Path.of(file.location())) != file.fileSizeInBytes()) {
                    throw new IOException("expected %s bytes in %s".formatted(file.fileSizeInBytes(), file.location()));
                }
                for (DeleteFile vector : task.deletes()) {
                    int from = Math.toIntExact(vector.contentOffset());
                    byte[] blob = Arrays.copyOfRange(
                            Files.readAllBytes(Path.of(vector.location())),
                            from,
                            from + Math.toIntExact(vector.contentSizeInBytes()));
                    vectors.put(file.location(), PositionDeleteIndex.deserialize(blob, vector));
                }
                files.add(new DataFile(file.location(), file.recordCount(), file.fileSizeInBytes(), Map.of()));
            }
        } catch (IOException | RuntimeException e) {
            // Iceberg's exceptions have no common class.
            throw new StoreException("Iceberg could not plan the scan", e);
        }
        return files.stream().map(file -> new Split.OfFile(Tables.FILES, file));
    }

    private static FrontSnapshot describe(BaseTable table) {
        List<Column> columns = table.schema().columns().stream()
                .map(field -> new Column(
                        field.fieldId(),
                        field.name(),
                        ColumnType.parse(field.type().toString()),
                        false))
                .toList();
        return new FrontSnapshot(
                table.currentSnapshot().snapshotId(),
                table.operations().current().metadataFileLocation(),
                columns);
    }

    private static RESTCatalog connect(String url) {
        RESTCatalog catalog = new RESTCatalog();
        catalog.initialize(
                "fedcat",
                Map.of(
                        "uri",
                        url,
                        "io-impl",
                        LocalFiles.class.getName(),
                        "metrics-reporter-impl",
                        "org.apache.iceberg.metrics.InMemoryMetricsReporter",
                        "rest.client.max-retries",
                        "1",
                        "rest.client.socket-timeout-ms",
                        "15000"));
        return catalog;
    }
}
