package io.fedcat.harness.torture.workload.rush;

import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.wire.Node;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.harness.torture.wire.Writes;
import io.fedcat.harness.torture.workload.Dice;
import io.fedcat.harness.torture.workload.JavaClient;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sends up to 258 commits at once to a wide paper table. Its lists of columns and manifests grow long and
 * lose items in the middle, which is where a delta is hardest to get right.
 *
 * @param client one that picks its own nodes, and so retries as it does for its users
 * @param onSaved is told each saved version at once
 */
record Burster(Wire wire, JavaClient client, TableName table, LongConsumer onSaved) {
    static final int LANES = 128;
    static final int COLUMNS = 80;

    private static final String NAME = "burster";
    private static final int TTL_MS = 5000;
    private static final int MAX_MANIFESTS = 900;
    private static final int LONGEST_REST_MS = 800;

    void turn(Random random) {
        Pace.sleepUpTo(LONGEST_REST_MS, random);
        wire.cut(NAME, table, random).ifPresent(cut -> {
            List<Change> changes = new ArrayList<>(moves(cut.table(), random));
            changes.add(alter(cut.table(), random));
            claim(Tables.LOG, ClaimKind.WRITE)
                    .ifPresent(token -> changes.addAll(publishes(cut.table(), token, random)));
            if (random.nextInt(MAX_MANIFESTS) < files(cut.table()).manifests().size() / 2) {
                claim(Tables.FILES, ClaimKind.WRITE).ifPresent(token -> changes.add(fold(cut.table(), token, random)));
            }
            Collections.shuffle(changes, random);
            Node node = wire.anyNode(random);
            boolean overHttp = Dice.oneIn(3, random);
            changes.stream()
                    .map(change -> Commit.of(NAME, change))
                    .map(commit -> overHttp ? post(commit, node) : send(commit))
                    .toList()
                    .forEach(CompletableFuture::join);
        });
    }

    private CompletableFuture<?> post(Commit commit, Node node) {
        return wire.writes().send(NAME, node, Writes.Letter.of(wire.writes().newId(), commit));
    }

    private CompletableFuture<?> send(Commit commit) {
        return client.send(commit).thenAccept(saved -> saved.ifPresent(receipt -> onSaved.accept(receipt.version())));
    }

    private Optional<Long> claim(String source, ClaimKind kind) {
        LaneSet lanes = source.equals(Tables.FILES) ? LaneSet.NONE : LaneSet.first(LANES);
        Optional<Receipt.Granted> granted = client.send(
                        new AcquireClaim(table, source, kind, lanes, NAME, TTL_MS, true))
                .join();
        return granted.map(receipt -> receipt.claim().token());
    }

    private List<Change> moves(Table seen, Random random) {
        LaneBounds log = seen.source(Tables.LOG).lanes();
        int share = 1 + random.nextInt(LANES);
        return claim(Tables.LOG, ClaimKind.MOVE).stream()
                .flatMap(token -> IntStream.range(0, LANES)
                        .filter(lane -> log.start().get(lane) < log.end().get(lane) && random.nextInt(LANES) < share)
                        .mapToObj(lane -> new LaneRange(
                                lane, log.start().get(lane), log.end().get(lane), 0))
                        .<Change>map(range -> new HandOff(
                                table,
                                Tables.LOG,
                                token,
                                seen.schema().id(),
                                List.of(range),
                                new Destination.ToFiles(Tables.FILES, file(token, random), range.to() - range.from()))))
                .toList();
    }

    /** Steps of every size up to five bytes, on most lanes: in one commit, or in one for each. */
    private List<Change> publishes(Table seen, long token, Random random) {
        LaneBounds log = seen.source(Tables.LOG).lanes();
        long longest = 1L << random.nextInt(36);
        List<LaneRange> ranges = IntStream.range(0, LANES)
                .filter(lane -> !Dice.oneIn(5, random))
                .mapToObj(lane ->
                        new LaneRange(lane, log.end().get(lane), log.end().get(lane) + 1 + random.nextLong(longest), 0))
                .toList();
        Stream<List<LaneRange>> parts = Dice.oneIn(3, random) ? ranges.stream().map(List::of) : Stream.of(ranges);
        return parts.<Change>map(part ->
                        new Publish(table, Tables.LOG, token, seen.schema().id(), part))
                .toList();
    }

    private Change alter(Table seen, Random random) {
        List<Column> plain =
                seen.schema().columns().stream().filter(column -> !column.key()).toList();
        String old = Dice.any(plain, random).name();
        String fresh = "c" + Long.toHexString(random.nextLong());
        List<SchemaEdit> edits = random.nextBoolean()
                ? List.of(new SchemaEdit.Rename(old, fresh))
                : List.of(new SchemaEdit.Drop(old), new SchemaEdit.Add(fresh, ColumnType.of(ColumnType.Kind.INT)));
        return new Alter(table, seen.schema().id(), edits);
    }

    private Change fold(Table seen, long token, Random random) {
        FileBounds files = files(seen);
        int spareOneIn = 2 << random.nextInt(8);
        List<String> folded = files.manifests().stream()
                .map(Manifest::path)
                .filter(path -> !Dice.oneIn(spareOneIn, random))
                .toList();
        Long base = files.snapshot() == null ? null : files.snapshot().id();
        return new Fold(
                table, Tables.FILES, token, seen.schema().id(), base, folded, random.nextLong(), file(token, random));
    }

    private static FileBounds files(Table seen) {
        return seen.source(Tables.FILES).files();
    }

    private static String file(long token, Random random) {
        return FileToken.prefix(token) + Long.toHexString(random.nextLong());
    }
}
