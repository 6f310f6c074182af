package io.fedcat.workers.keyed;

import static java.util.Objects.requireNonNull;

import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Author;
import io.fedcat.model.table.LaneVector;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.KeyReader;
import io.fedcat.stores.key.Version;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.ChangeRecords;
import io.fedcat.stores.row.Origin;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * A row that was completed below format level 14 lies where a statement's do. As far as the log still has their records, this tells
 * the rows in which no statement has changed anything.
 */
final class UntoldRows {
    /** @param digest of the columns that were left out, or of the others */
    private record Part(BitSet leftOut, ByteBuffer digest) {}

    /** By the origin of each row that equals its record, what it has where that had placeholders. */
    private final Map<Origin, Part> completedWith = new ConcurrentHashMap<>();

    /** It reads all the published records that the log still has. */
    UntoldRows(ChangeRound round, KeyIndex index) {
        Map<Origin, Part> sent = recordsOfRows(round, index);
        DeadSet.Builder origins = new DeadSet.Builder();
        sent.keySet().forEach(origins::add);
        new LiveRows(round.stores(), TableScan.of(round.table())).forThose(origins.build(), rows -> {
            for (int row = 0; row < rows.size(); row++) {
                Part record = requireNonNull(sent.get(rows.origin(row)));
                if (record.digest.equals(Fingerprints.digestOf(rows, row, column -> !record.leftOut.get(column)))) {
                    completedWith.put(
                            rows.origin(row),
                            new Part(record.leftOut, Fingerprints.digestOf(rows, row, record.leftOut::get)));
                }
            }
        });
    }

    /** Whether a new row would replace only values that a record gave the present one. */
    boolean undoesNoStatement(Origin present, Batch batch, int row) {
        Part kept = completedWith.get(present);
        return kept != null && kept.digest.equals(Fingerprints.digestOf(batch, row, kept.leftOut::get));
    }

    private static Map<Origin, Part> recordsOfRows(ChangeRound round, KeyIndex index) {
        Map<Origin, Part> sent = new HashMap<>();
        ChangeRecords format = round.format();
        KeyReader keys =
                new KeyReader(round.table().schema(), round.table().schema().columns());
        LaneVector end = round.log().lanes().end();
        List<LaneRange> published = IntStream.range(0, end.size())
                .mapToObj(lane -> LaneRange.of(lane, 0, end.get(lane)))
                .toList();
        round.readPublished(published, format, records -> {
            Batch batch = format.normalized(records);
            for (int row = 0; row < batch.size(); row++) {
                BitSet leftOut = format.leftOut(records, row);
                Version live = leftOut.isEmpty() ? null : index.liveRow(keys.key(batch, row));
                if (live != null
                        && live.origin().author() == Author.STATEMENT
                        && live.order().tiesWith(keys.order(batch, row))) {
                    sent.put(
                            live.origin(),
                            new Part(leftOut, Fingerprints.digestOf(batch, row, column -> !leftOut.get(column))));
                }
            }
        });
        return sent;
    }
}
