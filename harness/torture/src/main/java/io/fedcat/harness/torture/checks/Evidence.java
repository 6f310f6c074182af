package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.history.Event.ClaimsRead;
import io.fedcat.harness.torture.history.Event.ClockRead;
import io.fedcat.harness.torture.history.Event.PinsRead;
import io.fedcat.harness.torture.history.Event.RetentionRead;
import io.fedcat.harness.torture.history.Event.TablesRead;
import io.fedcat.harness.torture.history.Exchange;
import io.fedcat.harness.torture.history.Recording;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** A history, and what several checks work out from it. */
record Evidence(Recording recording, Ledger ledger, Replay replay, Rising versions, Rising horizons, Rising clock) {
    static Evidence of(Recording recording, Findings findings) {
        Ledger ledger = new Ledger(recording, findings);
        Rising versions = new Rising(Stream.of(
                        ledger.commits().values().stream()
                                .map(saved ->
                                        new Rising.Reading(saved.sent(), saved.decided(), saved.version(), saved)),
                        recording.freshCuts().map(cut -> Rising.Reading.of(cut, cut.version())),
                        readings(
                                recording, ClockRead.class, read -> read.clock().version()),
                        readings(
                                recording, TablesRead.class, read -> read.list().version()),
                        readings(
                                recording,
                                RetentionRead.class,
                                read -> read.retention().version()))
                .flatMap(Function.identity()));
        Rising horizons = new Rising(Stream.of(
                        readings(
                                recording, ClockRead.class, read -> read.clock().horizon()),
                        readings(recording, PinsRead.class, read -> read.list().horizon()),
                        readings(
                                recording,
                                RetentionRead.class,
                                read -> read.retention().horizon()))
                .flatMap(Function.identity()));
        Rising clock = new Rising(Stream.of(
                        readings(
                                recording, ClockRead.class, read -> read.clock().clockMs()),
                        readings(recording, PinsRead.class, read -> read.list().clockMs()),
                        readings(
                                recording, ClaimsRead.class, read -> read.list().clockMs()))
                .flatMap(Function.identity()));
        Replay replay = new Replay(recording, ledger, certainThrough(ledger, versions), findings);
        return new Evidence(recording, ledger, replay, versions, horizons, clock);
    }

    /** A commit of unknown outcome can have only a version that no other has, above those seen before it was sent. */
    private static long certainThrough(Ledger ledger, Rising versions) {
        if (ledger.certainUntil() == Long.MAX_VALUE) {
            return Long.MAX_VALUE;
        }
        long version = versions.least(ledger.certainUntil());
        while (ledger.commits().containsKey(version + 1)) {
            version++;
        }
        return version;
    }

    private static <E extends Exchange> Stream<Rising.Reading> readings(
            Recording recording, Class<E> type, ToLongFunction<E> value) {
        return recording.all(type).map(read -> Rising.Reading.of(read, value.applyAsLong(read)));
    }
}
