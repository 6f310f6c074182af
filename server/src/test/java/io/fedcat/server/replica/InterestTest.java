package io.fedcat.server.replica;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.CachedCatalog;
import io.fedcat.catalog.CachedTable;
import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.CatalogChanges;
import io.fedcat.catalog.Command;
import io.fedcat.catalog.Step;
import io.fedcat.model.access.Identity;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import io.fedcat.server.state.Checkpoint;
import io.fedcat.server.state.ReplicatedCatalog;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class InterestTest {
    private static final TableName READ = TableName.parse("a.read");
    private static final TableName FROM_ELSEWHERE = TableName.parse("a.elsewhere");
    private static final TableName LARGE = TableName.parse("a.large");
    private static final List<TableName> ALL = List.of(READ, FROM_ELSEWHERE, LARGE);
    private static final ColumnType INT = ColumnType.parse("int");

    private final ReplicatedCatalog replica = new ReplicatedCatalog(Member.parse("r@127.0.0.1:1:2"));
    private final RecentChanges recent = new RecentChanges(() -> true);
    private final Interest interest = new Interest();
    private Catalog voter = Catalog.EMPTY;
    private TableCache cache;

    @BeforeEach
    void cacheAllTables() throws IOException {
        ByteArrayOutputStream copy = new ByteArrayOutputStream();
        CachedCatalog.write(voter, copy);
        cache = new TableCache(
                replica,
                1 << 30,
                new Checkpoint(1, 0),
                CachedCatalog.read(new ByteArrayInputStream(copy.toByteArray())));
        feed(name -> new CreateTable(
                name, List.of(new ColumnSpec("id", INT, true)), List.of(SourceSpec.rows("rows", "/" + name, 1))));
        ALL.forEach(this::load);
        interest.loaded(READ, 100);
        interest.loaded(LARGE, Interest.LARGE_BYTES + 1);
    }

    @Test
    void aTableIsFedForAWhileAfterEachLoadAndIsNeverStale() {
        int bytesWithAll = alterAll(Interest.DELTAS_AT_FIRST);
        assertThat(cached()).isEqualTo(ALL);
        alterAll(Interest.DELTAS_PER_LOAD - Interest.DELTAS_AT_FIRST);
        assertThat(cached()).containsExactly(READ, LARGE);
        assertThat(alterAll(1)).isLessThan(bytesWithAll);
        assertThat(cached()).containsExactly(LARGE);

        load(READ);
        interest.loaded(READ, 100);
        alterAll(Interest.DELTAS_PER_LOAD);
        assertThat(cached()).containsExactly(READ, LARGE);
    }

    private List<TableName> cached() {
        return ALL.stream().filter(cache::covers).toList();
    }

    /** Returns the size of the last entry, as it was sent. */
    private int alterAll(int times) {
        int bytes = feed(name -> new Alter(
                name,
                requireNonNull(voter.find(name)).schema().id(),
                List.of(new SchemaEdit.Add("c" + voter.version(), INT, false))));
        cached().forEach(name -> assertThat(replica.view().find(name)).isEqualTo(voter.find(name)));
        return times == 1 ? bytes : alterAll(times - 1);
    }

    private int feed(Function<TableName, Change> change) {
        CatalogChanges changes = new CatalogChanges(voter);
        for (TableName name : ALL) {
            Command command = new Command.Submit(
                    0,
                    new RequestId(0, "n" + voter.version()),
                    0,
                    Commit.of("test", change.apply(name)),
                    Identity.ANYONE);
            Step step = voter.apply(command);
            changes.add(command, step);
            voter = step.catalog();
        }
        Checkpoint before = cache.checkpoint();
        long index = before.index() + 1;
        recent.changed(before, new Checkpoint(index, -index), changes);
        RecentChanges.Run run = requireNonNull(recent.read(before.index(), index, Feed.ENOUGH_BYTES))
                .withDeltas(interest::takeDelta);
        cache.update(run, index, List.of(), new ByteReader(new byte[0]));
        return run.entries().limit();
    }

    private void load(TableName name) {
        ByteWriter table = new ByteWriter();
        CachedTable.write(table, voter, name);
        long index = cache.checkpoint().index();
        cache.update(
                new RecentChanges.Run(index, ByteBuffer.allocate(0)),
                index,
                List.of(name),
                new ByteReader(table.toArray()));
    }
}
