package io.fedcat.harness.torture.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fedcat.harness.torture.history.Event.CutRead;
import io.fedcat.harness.torture.history.Event.Demand;
import io.fedcat.harness.torture.history.Event.Setup;
import io.fedcat.harness.torture.history.Event.TableSeen;
import io.fedcat.model.table.Table;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** A whole history, in the order in which it was recorded. */
public final class Recording {
    private final List<Event> events;
    private final Map<Integer, Table> tables = new HashMap<>();

    public Recording(List<Event> events) {
        this.events = List.copyOf(events);
        all(TableSeen.class).forEach(seen -> tables.put(seen.number(), seen.table()));
    }

    public static Recording read(Path file) throws IOException {
        List<Event> events = new ArrayList<>();
        try (BufferedReader lines =
                new BufferedReader(new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), UTF_8))) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                events.add(Recorder.JSON.readValue(line, Event.class));
            }
        } catch (EOFException e) {
            events.add(new Demand(Promise.SCENARIO, "a whole history, but its run was cut short", 0, 0, false));
        }
        return new Recording(events);
    }

    public <T> Stream<T> all(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast);
    }

    public Setup setup() {
        return all(Setup.class).findFirst().orElseThrow();
    }

    /** The cuts that were asked for without a named pin. */
    public Stream<CutRead> freshCuts() {
        return all(CutRead.class).filter(cut -> cut.pin() == null);
    }

    public Table table(int number) {
        return requireNonNull(tables.get(number));
    }
}
