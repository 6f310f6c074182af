package io.fedcat.harness.torture.workload.rows;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.Demand;
import io.fedcat.harness.torture.history.Event.Scan;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.harness.torture.history.Route;
import io.fedcat.harness.torture.workload.JavaClient;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Loads the table from a worker's Iceberg REST front, and scans the snapshot as an Iceberg engine would: from its metadata file
 * and its schema alone. The scan is judged as any other, at the version that the snapshot's id names.
 */
public final class FrontScanner {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final ObjectMapper JSON = new ObjectMapper();

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final AtomicInteger scans = new AtomicInteger();
    private final Scanner scanner;
    private final Recorder recorder;
    private final List<WorkerProcess> workers;

    public FrontScanner(Scanner scanner, List<WorkerProcess> workers) {
        this.scanner = scanner;
        this.recorder = scanner.recorder();
        this.workers = workers;
    }

    /** Returns whether a front gave a snapshot. The cut that is taken first says how new the snapshot must be, and how long it must stay. */
    public boolean scan(Random random) {
        return workers.get(random.nextInt(workers.size()))
                .front()
                .flatMap(front -> scanner.cut().map(earlier -> scan(front, earlier)))
                .orElse(false);
    }

    /** Demands one more scan, so that a front that never answers cannot pass. */
    public void finish(Duration patience) {
        Random random = new Random();
        recorder.demand(Promise.PROGRESS, () -> "a last scan through a front", patience, () -> scan(random));
    }

    public int scans() {
        return scans.get();
    }

    private boolean scan(String front, JavaClient.Held earlier) {
        Table table = earlier.cut().table();
        long asked = recorder.now();
        URI uri = URI.create("%s/v1/namespaces/%s/tables/%s"
                .formatted(front, table.name().namespace(), table.name().name()));
        JsonNode loaded;
        try {
            HttpResponse<String> reply = http.send(
                    HttpRequest.newBuilder(uri).timeout(TIMEOUT).build(), HttpResponse.BodyHandlers.ofString());
            if (reply.statusCode() != 200) {
                // Only the want of a majority excuses a front, or a table that is being created again.
                if (reply.statusCode() != 503 && reply.statusCode() != 404) {
                    recorder.record(errorOfFront(earlier, asked, recorder, reply.body()));
                }
                return false;
            }
            loaded = JSON.readTree(reply.body());
        } catch (IOException killedOrFrozen) {
            return false;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        }
        long version = loaded.at("/metadata/current-snapshot-id").asLong();
        recorder.record(new Demand(
                Promise.CUT_INCLUDES_SAVED,
                "a front's snapshot of version %s or later; found %s".formatted(table.changedAt(), version),
                asked,
                recorder.now(),
                version >= table.changedAt()));
        FrontSnapshot snapshot = describe(loaded, version);
        recorder.record(
                snapshot.asEvent(new Call("front scanner", front, asked, recorder.now(), Call.OK), table, null));
        scanner.scan(snapshot.asCut(table, earlier.pinnedUntil()), new Route(Route.Kind.FRONT, asked));
        scans.incrementAndGet();
        return true;
    }

    /** A front's error counts as a failed scan of the cut that was taken before the front was asked. */
    static Scan errorOfFront(JavaClient.Held earlier, long asked, Recorder recorder, String error) {
        return new Scan(
                earlier.cut().table().name(),
                earlier.cut().version(),
                earlier.pinnedUntil(),
                recorder.now(),
                Map.of(),
                error,
                new Route(Route.Kind.FRONT_ERROR, asked));
    }

    private static FrontSnapshot describe(JsonNode loaded, long version) {
        List<Column> columns = new ArrayList<>();
        for (JsonNode field : loaded.at("/metadata/schemas/0/fields")) {
            columns.add(new Column(
                    field.path("id").asInt(),
                    field.path("name").asText(),
                    ColumnType.parse(field.path("type").asText()),
                    false));
        }
        return new FrontSnapshot(version, loaded.path("metadata-location").asText(), columns);
    }
}
