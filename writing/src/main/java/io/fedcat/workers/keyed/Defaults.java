package io.fedcat.workers.keyed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.ChangeRecords;
import io.fedcat.data.row.Key;
import io.fedcat.data.row.KeyReader;
import io.fedcat.data.row.Order;
import io.fedcat.model.schema.Upsert;
import io.fedcat.stores.key.Mark;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Unless it is told not to, Kafka Connect's converter writes a column's default for each null. So a snapshot's default counts only if the
 * definition says that nulls are kept, or if the same snapshot has kept one. See journal/decisions/a-default-must-be-proved.md.
 */
final class Defaults {
    private static final String IN_A_SNAPSHOT =
            "expected to tell whether '%s' is null or has its default; found a snapshot that shows no null, as if its converter wrote the default for both."
                    + " If it was set to keep nulls, run 'fedcat table upsert %s --nulls kept'. Otherwise: %s";
    private static final String WITHOUT_A_SCHEMA =
            "expected to tell nulls from defaults; found that the converter writes the default for both, and no schema that names them. A snapshot's rows may show such defaults already."
                    + " If no column of the source that can be null has a default, run 'fedcat table upsert %s --nulls no_defaults'. Otherwise: %s";

    private final ChangeRound round;
    private final ChangeRecords format;
    private final KeyStates states;
    private final Map<String, Key> marksOfSnapshots = new HashMap<>();
    private boolean hasLookedAhead;

    Defaults(ChangeRound round, KeyStates states) {
        this.round = round;
        this.format = round.format();
        this.states = states;
    }

    /** For each record. It says why its values may stand for nulls, if they may. */
    Optional<String> doubtOf(Batch decoded, int row) {
        if (format.hidesUnknownNulls(decoded, row)) {
            Upsert upsert = round.table().schema().upsert();
            return upsert != null && upsert.nulls() == Upsert.Nulls.NO_DEFAULTS
                    ? Optional.empty()
                    : Optional.of(WITHOUT_A_SCHEMA.formatted(round.table().name(), ChangeRecords.TO_SHOW_NULLS));
        }
        noteProof(decoded, row);
        String column = format.columnWithItsDefault(decoded, row);
        String snapshot = format.snapshotOf(decoded, row);
        return column == null || snapshot == null || keptANull(snapshot)
                ? Optional.empty()
                : Optional.of(IN_A_SNAPSHOT.formatted(column, round.table().name(), ChangeRecords.TO_SHOW_NULLS));
    }

    private boolean keptANull(String snapshot) {
        if (!hasLookedAhead && states.markOf(markOf(snapshot)).isEmpty()) {
            hasLookedAhead = true;
            round.forEachBatch(records -> {
                for (int row = 0; row < records.size(); row++) {
                    noteProof(records, row);
                }
            });
        }
        return states.markOf(markOf(snapshot)).isPresent();
    }

    private void noteProof(Batch records, int row) {
        String snapshot = format.snapshotOf(records, row);
        if (snapshot != null
                && format.columnWithItsDefault(records, row) == null
                && states.markOf(markOf(snapshot)).isEmpty()) {
            states.mark(markOf(snapshot), Order.NONE);
        }
    }

    private Key markOf(String snapshot) {
        return marksOfSnapshots.computeIfAbsent(
                snapshot,
                unseen -> Mark.KEPT_A_NULL.of(ByteBuffer.wrap(KeyReader.sha256().digest(snapshot.getBytes(UTF_8)))
                        .getLong()));
    }
}
