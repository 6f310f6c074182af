package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.history.Event.RetentionRead;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the collector is told to keep must take in every version from the horizon on. */
record RetentionCheck(Evidence evidence, Findings findings) {
    void run() {
        evidence.recording()
                .all(RetentionRead.class)
                .filter(read -> evidence.replay().covers(read.retention().version()))
                .forEach(this::check);
    }

    private void check(RetentionRead read) {
        Retention retention = read.retention();
        Set<String> named = new HashSet<>();
        for (Retention.Store store : retention.stores()) {
            Stream.of(
                            store.fields().stream(),
                            store.manifests().stream(),
                            store.snapshots().stream().map(Snapshot::metadata))
                    .flatMap(Function.identity())
                    .forEach(name -> named.add(store.location() + " " + name));
        }
        Stream<Long> changes =
                evidence.replay().versions(read.table(), retention.horizon(), retention.version()).stream();
        Optional<Source> missed = Stream.concat(Stream.of(retention.horizon()), changes)
                .flatMap(version -> evidence.replay().at(read.table(), version).stream())
                .flatMap(state -> state.table().sources().stream())
                .filter(source -> !keepsLanes(retention, source)
                        || !names(source).allMatch(name -> named.contains(source.location() + " " + name)))
                .findFirst();
        findings.expect(Promise.DATA_IS_KEPT, missed.isEmpty(), () -> missed.orElseThrow() + " is not kept by " + read);
    }

    private static Stream<String> names(Source source) {
        Stream<String> fields = source.mapping().stream().map(Field::name);
        if (!(source.bounds() instanceof FileBounds files)) {
            return fields;
        }
        Stream<String> snapshot = Stream.ofNullable(files.snapshot()).map(Snapshot::metadata);
        return Stream.of(fields, snapshot, files.manifests().stream().map(Manifest::path))
                .flatMap(Function.identity());
    }

    private static boolean keepsLanes(Retention retention, Source source) {
        return !(source.bounds() instanceof LaneBounds lanes)
                || retention.stores().stream()
                        .anyMatch(store -> store.location().equals(source.location())
                                && isAtMost(store.start(), lanes.start())
                                && isAtMost(store.revision(), lanes.revision()));
    }

    private static boolean isAtMost(LaneVector kept, LaneVector used) {
        return kept.size() >= used.size()
                && IntStream.range(0, used.size()).allMatch(lane -> kept.get(lane) <= used.get(lane));
    }
}
