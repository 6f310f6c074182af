package io.fedcat.scan.changes;

import static io.fedcat.client.Blocking.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.data.row.Values;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.engines.splits.SalvageNote;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.RowCounts;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What has changed in a table since a {@link ChangeCursor}, up to one cut, which it holds until it is closed. It reads only the files and
 * positions that may have later rows.
 */
public final class Changes implements AutoCloseable {
    private final FedcatClient client;
    private final Stores stores;
    private final @Nullable ChangeCursor since;
    private final Table table;
    private final ChangeCursor next;
    private final boolean corrected;
    private final List<HeldCut> held = new ArrayList<>();

    /**
     * @param since null for a job's first run, to which every row is new
     * @throws io.fedcat.model.error.CatalogException if the cursor no longer fits the table
     */
    public Changes(FedcatClient client, Stores stores, TableName name, @Nullable ChangeCursor since) {
        this.client = client;
        this.stores = stores;
        this.since = since;
        await(client.clock()).level().require(FormatLevel.LEVEL_12, "following a table's changes");
        long firstToken = firstTokenFromNowOn(client, name);
        // Before the cut, so that a salvage in between stops the next run.
        long salvage = SalvageNote.tagOf(client, name);
        held.add(CutSource.newest(client).take(List.of(name)));
        try {
            Cut cut = held.get(0).cut();
            RowCounts counts = await(client.rowCounts(name));
            this.table = cut.table(name);
            this.next = ChangeCursor.at(
                    table,
                    cut.version(),
                    counts,
                    firstToken,
                    salvage,
                    stores.deadRows().of(table));
            this.corrected = since != null && counts.correctedAt() > since.version();
            Optional.ofNullable(since)
                    .flatMap(cursor -> cursor.obstacleTo(next, counts))
                    .ifPresent(why -> {
                        throw ErrorCode.SCHEMA_CHANGED.exception(
                                "expected a cursor that %s can go on from; found that %s. Start again without it, from all rows",
                                name, why);
                    });
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** A file that is written from now on has this token or a higher one. */
    private static long firstTokenFromNowOn(FedcatClient client, TableName name) {
        long unissued = await(client.retention(name)).lastToken() + 1;
        // A claim on a file store has no lanes. A publisher's lasts for ever, and it writes no file that a cut lists.
        return await(client.claims(name)).claims().stream()
                .filter(claim -> claim.kind() == ClaimKind.MOVE
                        || (claim.kind() != ClaimKind.POOL && claim.lanes().isEmpty()))
                .mapToLong(Claim::token)
                .reduce(unissued, Math::min);
    }

    public Table table() {
        return table;
    }

    /** Keep it once the rows have been dealt with. */
    public ChangeCursor next() {
        return next;
    }

    /** Whether a correction may have changed or deleted, in its row store, a row that an earlier run got. Such a change is in neither list. */
    public boolean mayLackCorrections() {
        return corrected;
    }

    /** Whether edits have deleted or updated rows that had entered the table by the last run. It needs no retained version. */
    public boolean hasDeletes() {
        return since != null && since.hasLostRows(stores.deadRows().of(table), next);
    }

    /** The rows that have entered the table and are still in it, with the new versions of those that edits have updated. */
    public RowReader added() {
        ChangeCursor cursor = since;
        if (cursor == null) {
            return TableScan.of(table).rows(stores);
        }
        TableScan scan = TableScan.of(withoutEarlierPositions(cursor));
        List<Split> splits = splitsOfOwnSources(
                scan,
                split -> !(split instanceof Split.OfFile file)
                        || Snapshot.tokenIn(file.file().path()) >= cursor.firstToken());
        // Rows of a source that was detached earlier are never later ones.
        Predicate<String> isPresent =
                source -> source.equals(Edits.SOURCE) || next.ends().containsKey(source);
        return BatchReader.concat(splits, split -> scan.batches(stores, split))
                .map(batch -> batch.filter(row -> isPresent.test(batch.originSource(row))
                        && batch.originPosition(row) >= cursor.endOf(batch.originSource(row), batch.originLane(row))))
                .rows();
    }

    /**
     * The rows of the cursor's version that edits have since deleted or updated, as they were, under the present columns.
     *
     * @throws io.fedcat.model.error.CatalogException if that version is no longer retained
     */
    public RowReader deleted() {
        if (since == null) {
            return BatchReader.empty().rows();
        }
        held.add(CutSource.at(client, since.version()).take(List.of(table.name())));
        Table earlier = held.get(held.size() - 1).cut().table(table.name());
        DeadSet died = stores.deadRows().of(table).minus(stores.deadRows().of(earlier));
        TableScan scan = TableScan.of(earlier);
        List<Split> splits = died.isEmpty()
                ? List.of()
                : splitsOfOwnSources(
                        scan, split -> !(split instanceof Split.OfFile file) || died.mostIn(file.file()) > 0);
        RowReader rows = BatchReader.concat(splits, split -> scan.batches(stores, split))
                .map(batch -> batch.filter(row -> died.contains(batch.origin(row))))
                .rows();
        List<Integer> earlierIds =
                earlier.schema().columns().stream().map(Column::id).toList();
        return new RowReader() {
            @Override
            public @Nullable Row next() {
                Row row = rows.next();
                return row == null
                        ? null
                        : row.with(table.schema().columns().stream()
                                .map(column -> valueOf(row, earlierIds.indexOf(column.id()), column))
                                .toList());
            }

            @Override
            public void close() {
                rows.close();
            }
        };
    }

    private static @Nullable Object valueOf(Row row, int place, Column now) {
        Object value = place < 0 ? null : row.get(place);
        if (value instanceof Float narrow && now.type().kind() == ColumnType.Kind.DOUBLE) {
            return narrow.doubleValue();
        }
        return value == null ? null : Values.fit(value, now.type());
    }

    private List<Split> splitsOfOwnSources(TableScan scan, Predicate<Split> wanted) {
        List<Split> splits = new ArrayList<>();
        for (Source source : scan.table().sources()) {
            try (Stream<Split> listed = source.showsAttachedTable() ? Stream.empty() : scan.splits(stores, source)) {
                listed.filter(wanted).forEach(splits::add);
            }
        }
        return splits;
    }

    /** A later row is at a later position, also if it was handed into a row store. */
    private Table withoutEarlierPositions(ChangeCursor cursor) {
        Table rest = table;
        for (Source source : table.sources()) {
            if (source.bounds() instanceof LaneBounds lanes) {
                LaneVector start = LaneVector.of(IntStream.range(0, lanes.count())
                        .mapToLong(lane -> Math.min(
                                lanes.end().get(lane),
                                Math.max(lanes.start().get(lane), cursor.endOf(source.name(), lane))))
                        .toArray());
                rest = rest.with(source.with(lanes.withStart(start)));
            }
        }
        return rest;
    }

    @Override
    public void close() {
        held.forEach(HeldCut::close);
    }
}
