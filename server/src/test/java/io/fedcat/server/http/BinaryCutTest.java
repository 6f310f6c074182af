package io.fedcat.server.http;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.CatalogView;
import io.fedcat.catalog.Command;
import io.fedcat.catalog.access.Rights;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.access.Identity;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.delta.Lineage;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.stream.Wanted;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BinaryCutTest {
    private static final List<TableName> WIDE =
            IntStream.range(0, 3).mapToObj(i -> new TableName("wide", "t" + i)).toList();

    private final EncodedTables cache = new EncodedTables(1, new EncodedTables.Shared());
    private ReplyMemory replies = new ReplyMemory(1 << 30, System::nanoTime);
    private Catalog catalog = Catalog.EMPTY;

    @BeforeEach
    void createWideTables() {
        List<ColumnSpec> columns = IntStream.range(0, 5000)
                .mapToObj(i -> new ColumnSpec("c" + i, ColumnType.parse("int"), i == 0))
                .toList();
        WIDE.forEach(name -> save(new CreateTable(name, columns, List.of(SourceSpec.rows("rows", "/" + name, 1)))));
    }

    @Test
    void aCutOfLargeTablesTakesAStepForEach() {
        Recorded cut = new Recorded(0);

        assertThat(List.of(cut.step(catalog), cut.step(catalog), cut.step(catalog)))
                .containsExactly(false, false, true);
        assertThat(cut.body).isEqualTo(wholeCutOf(catalog));
    }

    @Test
    void packedTablesAmongLargeOnesKeepTheirPlacesAndTheCutsVersion() {
        List<ColumnSpec> columns = List.of(
                new ColumnSpec("c0", ColumnType.parse("int"), true),
                new ColumnSpec("c1", ColumnType.parse("int"), false));
        TableName cold = new TableName("small", "cold");
        TableName held = new TableName("small", "held");
        List.of(cold, held).forEach(name -> {
            save(new CreateTable(name, columns, List.of(SourceSpec.rows("rows", "/" + name, 1))));
            assertThat(requireNonNull(catalog.lookUp(name)).packed()).isNotNull();
        });
        List<Wanted> wanted = List.of(
                new Wanted(WIDE.get(0), 0),
                new Wanted(held, tableIn(catalog, held).changedAt()),
                new Wanted(WIDE.get(1), 0),
                new Wanted(cold, 0));
        ByteWriter expected = new ByteWriter()
                .number(catalog.version())
                .number(catalog.clock().retentionMs());
        wanted.forEach(each -> Lineage.of(tableIn(catalog, each.table()))
                .forHolderOf(each.held())
                .write(expected));
        Recorded cut = new Recorded(wanted);

        assertThat(cut.step(catalog)).isFalse();
        save(new Alter(cold, tableIn(catalog, cold).schema().id(), List.of(new SchemaEdit.Drop("c1"))));

        assertThat(cut.finish()).isEqualTo(expected.toArray());
    }

    @Test
    void aCutOfLargeTablesThatTheClientHoldsTakesOneStep() {
        List<Wanted> held = WIDE.stream()
                .map(name -> new Wanted(name, tableIn(catalog, name).changedAt()))
                .toList();

        assertThat(new Recorded(held).step(catalog)).isTrue();
    }

    @Test
    void aCutStaysAtOneVersionWhenACommitAndAnotherCutComeBetweenItsSteps() {
        Catalog before = catalog;
        Recorded slow = new Recorded(0);
        slow.step(before);
        TableName last = WIDE.get(2);

        save(new Alter(last, tableIn(catalog, last).schema().id(), List.of(new SchemaEdit.Drop("c1"))));
        assertThat(new Recorded(0).finish()).isEqualTo(wholeCutOf(catalog));

        assertThat(slow.finish()).isEqualTo(wholeCutOf(before));
        assertThat(new Recorded(0).finish()).isEqualTo(wholeCutOf(catalog));
    }

    @Test
    void waitingCutsShareABudgetForTheVersionsThatTheyKeepAlive() {
        long cutBytes = 3 * Lineage.bytesOf(tableIn(catalog, WIDE.get(0)));
        replies = new ReplyMemory(2 * cutBytes + 1000, System::nanoTime);
        List<Recorded> waiting = List.of(new Recorded(0), new Recorded(0), new Recorded(0));
        waiting.forEach(sameTables -> sameTables.step(catalog));
        TableName last = WIDE.get(2);
        save(new Alter(last, tableIn(catalog, last).schema().id(), List.of(new SchemaEdit.Drop("c1"))));

        assertThatThrownBy(() -> new Recorded(0).step(catalog)).hasMessageContaining("too many large cuts");
        replies.reservationFor("another", () -> {})
                .retain(catalog.cut(WIDE).tables())
                .run();

        waiting.forEach(Recorded::finish);
        assertThat(new Recorded(0).finish()).isEqualTo(wholeCutOf(catalog));
    }

    private static byte[] wholeCutOf(Catalog catalog) {
        ByteWriter out = new ByteWriter()
                .number(catalog.version())
                .number(catalog.clock().retentionMs());
        WIDE.forEach(name -> Lineage.of(tableIn(catalog, name)).forHolderOf(0).write(out));
        return out.toArray();
    }

    private static Table tableIn(Catalog catalog, TableName name) {
        return requireNonNull(catalog.find(name));
    }

    private void save(Change change) {
        long version = catalog.version();
        RequestId id = new RequestId(0, "n" + version);
        catalog = catalog.apply(new Command.Submit(0, id, 0, Commit.of("test", change), Identity.ANYONE))
                .catalog();
        assertThat(catalog.version()).isEqualTo(version + 1);
    }

    private final class Recorded extends BinaryCut {
        private final ReplyMemory.Reservation memory = replies.reservationFor("", () -> {});
        private byte[] body = {};

        Recorded(long held) {
            this(WIDE.stream().map(name -> new Wanted(name, held)).toList());
        }

        Recorded(List<Wanted> wanted) {
            super(wanted, FormatLevel.NEWEST, cache, bytes -> {});
        }

        byte[] finish() {
            while (body.length == 0) {
                step(catalog);
            }
            return body;
        }

        @Override
        Rights rightsIn(CatalogView fresh) {
            return Rights.OF_ANYONE;
        }

        @Override
        ReplyMemory.Reservation memory() {
            return memory;
        }

        @Override
        void send(Consumer<ByteWriter> writer) {
            ByteWriter out = new ByteWriter();
            writer.accept(out);
            body = out.toArray();
        }

        @Override
        void send(ByteBuf parts) {
            body = ByteBufUtil.getBytes(parts);
            memory.release();
        }

        @Override
        public void fail(Throwable failure) {
            throw new AssertionError(failure);
        }
    }
}
