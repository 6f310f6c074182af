package io.fedcat.demo.traffic;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.Corrector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Corrects the weights of recent events, racing the movers that take them into and out of the row store. */
public final class Reweigher {
    private static final int BATCH = 10;
    /** About as far back as the row store reaches, so that some corrections come too early and some too late. */
    private static final long REACH = 15L * Producer.EVENTS_PER_SECOND;

    private final Corrector corrector;
    private final Ledger ledger;
    private final SplittableRandom random = new SplittableRandom();

    public Reweigher(WorkerContext context, Ledger ledger) {
        this.corrector = new Corrector(context, Shipments.ROWS);
        this.ledger = ledger;
    }

    public void correctSome() {
        Map<ShipmentEvent, Ledger.Attempt> attempts = new HashMap<>();
        for (int i = 0; i < BATCH; i++) {
            ledger.find(ledger.size() - 1 - random.nextLong(REACH))
                    .map(entry -> entry.event().weighing(entry.event().weightKg() + 0.25))
                    .filter(corrected -> ledger.amendmentOf(corrected.id()).isEmpty())
                    .ifPresent(corrected -> attempts.put(corrected, ledger.amend(corrected)));
        }
        List<Correction> missed;
        try {
            missed = corrector.apply(
                    attempts.keySet().stream().map(Reweigher::correction).toList());
        } catch (CatalogException e) {
            if (e.code() != ErrorCode.UNAVAILABLE && e.code() != ErrorCode.OVERLOADED) {
                throw e;
            }
            // The outcome is unknown, so the ledger goes on allowing either weight.
            return;
        }
        attempts.forEach((corrected, attempt) -> {
            if (missed.contains(correction(corrected))) {
                ledger.withdraw(corrected.id());
            } else {
                attempt.confirm();
            }
        });
    }

    private static Correction correction(ShipmentEvent corrected) {
        return Correction.update(Map.of("event_id", corrected.id()), Map.of("weight_kg", corrected.weightKg()));
    }
}
