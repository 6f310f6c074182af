package io.fedcat.workers.keyed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.ChangeOp;
import io.fedcat.data.row.Key;
import io.fedcat.data.row.KeyReader;
import io.fedcat.data.row.Order;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.RowImages;
import io.fedcat.data.row.Values;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.table.Field;
import io.fedcat.stores.dead.DeadSet;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells rows apart by their values, for a few of a round's keys: their published rows, their new ones, and those that their deletes name. */
final class Fingerprints {
    /**
     * @param beforeAdding those of its row as it would be if some last columns had been added later
     * @param mayBeOnlyAKey whether its values may be no row's
     * @param mayHaveDefaults whether they may be defaults that it does not name
     * @param hasHeaders whether its log would show that it changes a key
     */
    record Deleted(
            long values,
            List<Long> beforeAdding,
            boolean mayBeOnlyAKey,
            boolean mayHaveDefaults,
            boolean hasHeaders,
            boolean changesAKey) {}

    record Dead(Key key, Order order, long fingerprint, List<@Nullable Object> values) {}

    /** That of a row which could not be read. */
    static final long UNKNOWN = 0;

    private static final Deleted UNREAD = new Deleted(-1, List.of(), false, false, false, false);

    private final ChangeRound round;
    private final KeyIndex index;
    private final Set<Key> wanted = new HashSet<>();
    private final Map<Origin, Long> rows = new ConcurrentHashMap<>();
    private final Map<Origin, Deleted> deletes = new HashMap<>();

    /** For each of those, the columns that its schema gives no default. */
    private final Map<Origin, BitSet> withoutDefaults = new HashMap<>();

    private final Set<Origin> wantedUpdates = new HashSet<>();
    private final Set<Origin> wantedDead = new HashSet<>();
    private final Map<Origin, Dead> dead = new HashMap<>();
    private int known;

    Fingerprints(ChangeRound round, KeyIndex index) {
        this.round = round;
        this.index = index;
    }

    /** Its answers about this key count only after the next {@link #read}. */
    void want(Key key) {
        wanted.add(key);
    }

    long ofRow(Origin row) {
        return rows.getOrDefault(row, UNKNOWN);
    }

    /** For two rows of a key, which it {@linkplain #want wants}. */
    boolean areEqual(Key key, Origin one, Origin other) {
        want(key);
        return ofRow(one) != UNKNOWN && ofRow(one) == ofRow(other);
    }

    /** It is null until the next {@link #read}, and if no store has that row any more. */
    @Nullable
    Dead ofDead(Origin row) {
        wantedDead.add(row);
        return dead.get(row);
    }

    /** For a record by which a dead row is added again. */
    void standFor(Origin record, Dead row) {
        rows.put(record, row.fingerprint);
    }

    Deleted ofDelete(Origin delete) {
        return deletes.getOrDefault(delete, UNREAD);
    }

    /** The row that an update replaces. It is null until the next {@link #read}. */
    @Nullable
    Deleted ofUpdate(Origin update) {
        wantedUpdates.add(update);
        return deletes.get(update);
    }

    /** Returns whether more keys have been wanted since the last time. */
    boolean read() {
        if (wanted.size() + wantedDead.size() + wantedUpdates.size() == known) {
            return false;
        }
        known = wanted.size() + wantedDead.size() + wantedUpdates.size();
        wantedUpdates.forEach(update -> deletes.put(update, UNREAD));
        RowImages images = new RowImages(round.table(), round.log());
        readNewRows(images);
        readPublishedRows(images);
        readDeadRows(images);
        round.readThose(
                deletes.keySet(),
                images.decoded(),
                (batch, row) -> deletes.put(batch.origin(row), deletedBy(images, batch, row)));
        return true;
    }

    private Deleted deletedBy(RowImages images, Batch batch, int row) {
        boolean mayHaveDefaults = !images.showsDefaults(batch, row)
                && images.hasOnlyFillersIn(batch, row, withoutDefaults.getOrDefault(batch.origin(row), new BitSet()));
        List<Field> fields = round.log().mapping();
        long attachedAt = fields.stream().mapToLong(Field::since).min().orElse(0);
        return new Deleted(
                of(images, place -> images.before(batch, row, place)),
                images.places().stream()
                        .filter(added -> mayHaveDefaults && fields.get(added).since() > attachedAt)
                        .map(added -> of(images, place -> place < added ? images.before(batch, row, place) : null))
                        .toList(),
                images.mayBeOnlyAKey(batch, row),
                mayHaveDefaults,
                images.hasHeaders(batch, row),
                images.changesAKey(batch, row));
    }

    static ByteBuffer digestOf(Batch batch, int row, IntPredicate columns) {
        return digestOf(
                IntStream.range(0, batch.columns().size()).filter(columns),
                column -> batch.column(column).get(row));
    }

    private static ByteBuffer digestOf(IntStream places, IntFunction<@Nullable Object> values) {
        MessageDigest sha256 = KeyReader.sha256();
        places.forEach(place -> {
            Object value = values.apply(place);
            byte[] text = value == null ? new byte[0] : Values.text(value).getBytes(UTF_8);
            sha256.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, value == null ? -1 : text.length));
            sha256.update(text);
        });
        return ByteBuffer.wrap(sha256.digest());
    }

    private void readNewRows(RowImages images) {
        KeyReader keys =
                new KeyReader(round.table().schema(), round.table().schema().columns());
        round.forEachBatch(records -> {
            Batch batch = round.format().normalized(records);
            for (int row = 0; row < batch.size(); row++) {
                ChangeOp op = round.format().op(records, row);
                if (op.hasKey() && wanted.contains(keys.key(batch, row))) {
                    if (op == ChangeOp.DELETE) {
                        deletes.put(batch.origin(row), UNREAD);
                        withoutDefaults.put(batch.origin(row), round.format().withoutDefaults(records, row));
                    } else {
                        note(images, batch, row);
                    }
                }
            }
        });
    }

    private void readPublishedRows(RowImages images) {
        DeadSet.Builder published = new DeadSet.Builder();
        wanted.stream()
                .flatMap(key -> Stream.ofNullable(index.liveRow(key)))
                .forEach(row -> published.add(row.origin()));
        new LiveRows(round.stores(), TableScan.of(round.table()))
                .forThose(
                        published.build(),
                        batch -> IntStream.range(0, batch.size()).forEach(row -> note(images, batch, row)));
    }

    private void readDeadRows(RowImages images) {
        DeadSet.Builder origins = new DeadSet.Builder();
        wantedDead.forEach(origins::add);
        KeyReader keys =
                new KeyReader(round.table().schema(), round.table().schema().columns());
        ChangeRound.drain(
                new LiveRows(round.stores(), TableScan.of(round.table())).evenIfDead(origins.build()),
                batch -> IntStream.range(0, batch.size())
                        .forEach(row -> dead.put(
                                batch.origin(row),
                                new Dead(
                                        keys.key(batch, row),
                                        keys.order(batch, row),
                                        of(images, place -> batch.column(place).get(row)),
                                        batch.row(row).values()))));
    }

    private void note(RowImages images, Batch batch, int row) {
        rows.put(batch.origin(row), of(images, place -> batch.column(place).get(row)));
    }

    private static long of(RowImages images, IntFunction<@Nullable Object> values) {
        return digestOf(images.places().stream().mapToInt(place -> place), values)
                .getLong();
    }
}
