package io.fedcat.cli.table;

import io.fedcat.client.HeldClaim;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Gives a source another location, so that no write which is saved meanwhile stays behind at the old one. */
record Relocation(TableEditor editor, TableName name, String source, String location) {
    /** With its workers shut out, only somebody who takes claims by force can change the source again. */
    private static final int MAX_ATTEMPTS = 3;

    private static final Duration CLAIM_TTL = Duration.ofSeconds(10);

    Outcome<Receipt.Committed> unchecked() {
        return edit(table -> {
            try {
                arrive(table);
            } catch (StoreException outOfReach) {
                // The table's publisher takes the hold, and whoever goes on reading the old location is told of the one
                // there.
            }
            return new RelocateSource(name, table.schema().id(), source, location);
        });
    }

    /**
     * Repeats the check if a commit has overtaken it, and then keeps the workers out meanwhile.
     *
     * @param requireData looks for a relocated source's data, as {@link RelocationCheck} does
     */
    Outcome<Receipt.Committed> checked(BiConsumer<Table, Source> requireData) {
        Function<Table, Change> change = table -> check(table, requireData);
        Outcome<Receipt.Committed> outcome = edit(change);
        for (int attempt = 1; attempt < MAX_ATTEMPTS && wasOvertaken(outcome); attempt++) {
            List<HeldClaim> held = new ArrayList<>();
            try {
                claimsOfWorkers()
                        .forEach(request -> held.add(editor.catalog()
                                .keepRenewed(editor.catalog()
                                        .submit(request)
                                        .join()
                                        .orThrow()
                                        .claim())));
                outcome = edit(change);
            } finally {
                held.forEach(claim -> claim.release().join());
            }
        }
        return outcome;
    }

    /** What an operator still has to do once it is saved. */
    Optional<String> advice() {
        return editor.catalog()
                .cut(name)
                .thenApply(cut -> Optional.of(cut.table()))
                .exceptionally(droppedOrOutOfReach -> Optional.empty())
                .join()
                .flatMap(table -> table.find(source).flatMap(relocated -> LogArrival.adviceFor(table, relocated)));
    }

    private Outcome<Receipt.Committed> edit(Function<Table, Change> change) {
        return editor.edit(name, table -> {
            try (Stores stores = new Stores()) {
                stores.ownLocations().require(table, table.source(source).at(location));
            } catch (OutOfReachException leftToTheMover) {
                // Whoever relocates a source without a check need not be able to reach it.
            }
            return change.apply(table);
        });
    }

    private void arrive(Table table) {
        try (Stores stores = new Stores()) {
            new LogArrival(editor.catalog(), stores, table, table.source(source), location).prepare();
        }
    }

    private Change check(Table table, BiConsumer<Table, Source> requireData) {
        Source relocated = table.source(source).at(location);
        String identity = null;
        if (relocated.kind() == SourceKind.LOG) {
            // A log from which nothing was published has no data to look for, so any log will do.
            if (relocated.isUnwritten()) {
                identity = Stores.mark(SourceKind.LOG, location).orElse(null);
            }
            requireData.accept(table, identity == null ? relocated : relocated.identifiedAs(identity));
        } else {
            requireData.accept(table, relocated);
            if (!relocated.showsAttachedTable()) {
                identity = Stores.mark(relocated.kind(), location).orElse(null);
            }
        }
        arrive(table);
        return new RelocateSource(name, table.schema().id(), source, location, relocated.bounds(), identity);
    }

    private static boolean wasOvertaken(Outcome<?> outcome) {
        return outcome instanceof Outcome.Refused<?> refused && refused.code() == ErrorCode.BOUND_BEHIND;
    }

    /** Every claim under which the source's bounds can change. A mover writes to a file store under a claim on another source. */
    private List<AcquireClaim> claimsOfWorkers() {
        Table table = editor.catalog().cut(name).join().table();
        boolean files = table.source(source).kind() == SourceKind.FILES;
        List<AcquireClaim> claims = new ArrayList<>(List.of(forced(source, ClaimKind.WRITE)));
        for (Source each : table.sources()) {
            if (each.kind() != SourceKind.FILES && (files || each.name().equals(source))) {
                claims.add(forced(each.name(), ClaimKind.MOVE));
            }
        }
        if (files && table.source(source).files().edits().any()) {
            claims.add(forced(source, ClaimKind.EDIT));
        }
        return claims;
    }

    private AcquireClaim forced(String claimed, ClaimKind kind) {
        return new AcquireClaim(name, claimed, kind, LaneSet.NONE, editor.author(), CLAIM_TTL.toMillis(), true);
    }
}
