package io.fedcat.demo.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.demo.traffic.Ledger;
import io.fedcat.demo.traffic.ShipmentEvent;
import io.fedcat.demo.traffic.Shipments;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.table.LaneVector;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The demo's verdict is worth only as much as its check, so each way of being wrong is planted here. */
class AuditTest {
    private static final List<String> COLUMNS =
            Shipments.COLUMNS.stream().map(ColumnSpec::name).toList();
    private static final List<String> WITH_CARRIER =
            Stream.concat(COLUMNS.stream(), Stream.of("carrier")).toList();

    private final Ledger ledger = new Ledger();
    private final ShipmentEvent first = write();
    private final ShipmentEvent second = write();
    private final ShipmentEvent unpublished = write();

    @Test
    void thePublishedRowsInAnyOrderAreRight() {
        assertThat(audit(COLUMNS, second, first)).isEmpty();
    }

    @Test
    void aLostRowIsWrong() {
        assertThat(audit(COLUMNS, first)).contains("expected 2 events; found 1, and event 1 is among the missing");
    }

    @Test
    void aDoubledRowIsWrongEvenIfItMakesUpTheCount() {
        assertThat(audit(COLUMNS, first, first)).contains("found event 0 twice");
    }

    @Test
    void aRowBeyondTheCutIsWrong() {
        assertThat(audit(COLUMNS, first, unpublished)).get().asString().contains("never published");
    }

    @Test
    void aChangedValueIsWrong() {
        assertThat(audit(COLUMNS, first, second.weighing(1.5))).get().asString().contains("1.5");
    }

    @Test
    void aCorrectionMayShowOnceSentAndMustOnceConfirmed() {
        ShipmentEvent corrected = second.weighing(1.5);
        Ledger.Attempt attempt = ledger.amend(corrected);
        assertThat(audit(COLUMNS, first, second)).isEmpty();
        assertThat(audit(COLUMNS, first, corrected)).isEmpty();

        attempt.confirm();
        assertThat(audit(COLUMNS, first, second)).isPresent();
        assertThat(audit(COLUMNS, first, corrected)).isEmpty();
    }

    @Test
    void theNewColumnMustNotShowBeforeItIsSentAndMustOnceConfirmed() {
        assertThat(audit(WITH_CARRIER, first, second)).isPresent();

        ledger.addCarrier().confirm();
        assertThat(audit(COLUMNS, first, second)).isPresent();
        assertThat(audit(WITH_CARRIER, first, second)).isEmpty();
    }

    private ShipmentEvent write() {
        return ledger.add(new ShipmentEvent(ledger.size(), 0, Instant.EPOCH, "booked", "Santos", 9, null))
                .event();
    }

    /** Judges an answer from a cut that has published two events, and was asked for after all that was done so far. */
    private Optional<String> audit(List<String> columns, ShipmentEvent... answer) {
        Iterator<ShipmentEvent> rows = List.of(answer).iterator();
        long later = System.nanoTime() + 1;
        return new Audit(ledger, LaneVector.zeros(Shipments.PARTITIONS).with(0, 2), later, later)
                .firstMistake(columns, () -> rows.hasNext() ? rows.next().values(columns.size()) : null);
    }
}
