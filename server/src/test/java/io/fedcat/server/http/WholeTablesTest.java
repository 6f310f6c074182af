package io.fedcat.server.http;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.Command;
import io.fedcat.catalog.tables.FoundTable;
import io.fedcat.model.access.Identity;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.delta.Lineage;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WholeTablesTest {
    private static final List<String> LOGS = List.of("first", "second");

    /** The tables of a test take several times as much, so it is lapped again and again. */
    private final WholeTables wholes = new WholeTables(256 << 10);

    private Catalog catalog = Catalog.EMPTY;
    private int requests;

    @Test
    void anEncodingOutlastsPublishesToOneLogAndNothingElse() {
        TableName name = create(0);
        publish(name, "second");
        assertThat(isCopied(catalog, name)).isFalse();
        publish(name, "second");
        assertThat(isCopied(catalog, name)).isTrue();
        publish(name, "first");
        assertThat(isCopied(catalog, name)).isFalse();
        addColumn(name);
        assertThat(isCopied(catalog, name)).isFalse();
        publish(name, "first");
        assertThat(isCopied(catalog, name)).isTrue();
    }

    @Test
    void threadsThatAreAtDifferentVersionsEachGetTheBytesOfTheirOwn() {
        List<TableName> names = IntStream.range(0, 100).mapToObj(this::create).toList();
        List<Catalog> versions = new ArrayList<>();
        Random random = new Random(1);
        while (versions.size() < 3000) {
            TableName name = skewed(random, names);
            switch (random.nextInt(10)) {
                case 0 -> addColumn(name);
                case 1 -> publish(name, "first");
                default -> publish(name, "second");
            }
            versions.add(catalog);
        }

        List<CompletableFuture<Long>> copies = IntStream.range(0, 4)
                .mapToObj(Random::new)
                .map(own -> CompletableFuture.supplyAsync(
                        () -> IntStream.range(0, 29_000)
                                .filter(ask -> isCopied(versions.get(ask / 10 + own.nextInt(100)), skewed(own, names)))
                                .count(),
                        task -> new Thread(task).start()))
                .toList();

        assertThat(copies.stream().mapToLong(CompletableFuture::join).sum()).isGreaterThan(1000);
    }

    private static TableName skewed(Random random, List<TableName> names) {
        return names.get(random.nextInt(1 + random.nextInt(names.size())));
    }

    /** It also checks the bytes, whether they were copied or not. */
    private boolean isCopied(Catalog version, TableName name) {
        FoundTable found = requireNonNull(version.lookUp(name));
        ByteWriter out = new ByteWriter().number(version.version());
        boolean copied = wholes.copyTo(out, found);
        if (!copied) {
            wholes.encodeTo(out, found, found.table());
        }
        ByteWriter expected = new ByteWriter().number(version.version());
        Lineage.of(found.table()).forHolderOf(0).write(expected);
        assertThat(out.toArray()).isEqualTo(expected.toArray());
        return copied;
    }

    private TableName create(int number) {
        TableName name = new TableName("a", "t" + number);
        List<ColumnSpec> columns = IntStream.range(0, number % 20 == 19 ? 3000 : 200 + number)
                .mapToObj(i -> new ColumnSpec("c" + i, ColumnType.parse("int"), i == 0))
                .toList();
        List<SourceSpec> logs = LOGS.stream()
                .map(log -> SourceSpec.log(log, "/" + name + log, 3))
                .toList();
        apply(Commit.of("test", new CreateTable(name, columns, logs)));
        LOGS.forEach(log -> apply(new AcquireClaim(name, log, ClaimKind.WRITE, LaneSet.NONE, log, 60_000, true)));
        return name;
    }

    private void publish(TableName name, String log) {
        long token = catalog.claims(name).claims().stream()
                .filter(claim -> claim.holder().equals(log))
                .findAny()
                .orElseThrow()
                .token();
        long end = table(name).source(log).lanes().end().get(1);
        apply(Commit.of("test", new Publish(name, log, token, 0, List.of(LaneRange.of(1, end, end + 100)))));
        assertThat(table(name).source(log).lanes().end().get(1)).isEqualTo(end + 100);
    }

    private void addColumn(TableName name) {
        SchemaEdit add = new SchemaEdit.Add("added" + requests, ColumnType.parse("int"), false);
        apply(Commit.of("test", new Alter(name, table(name).schema().id(), List.of(add))));
    }

    private Table table(TableName name) {
        return requireNonNull(catalog.find(name));
    }

    private void apply(Request<?> request) {
        RequestId id = new RequestId(0, "n" + requests++);
        catalog = catalog.apply(new Command.Submit(0, id, 0, request, Identity.ANYONE))
                .catalog();
    }
}
