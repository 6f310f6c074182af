package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.FreshRows;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whoever may write only to the cache can change no answer, and make no statement store or spare a row. */
class ForgedCacheIT extends OnOneNode {
    @ParameterizedTest
    @ValueSource(strings = {"log", "rows"})
    void queriesAndStatementsTakeNoRowFromAForgedFile(String kind, @TempDir Path home) throws IOException {
        String name = "t." + kind + "_orders";
        run(
                        "table create -f",
                        Files.writeString(home.resolve("table.yaml"), """
                table: %s
                columns: [{name: id, type: long, key: true}, {name: note, type: string}]
                sources: [{name: recent, kind: %s, lanes: 1, location: recent}, {name: files, kind: files, location: files}]
                """.formatted(name, kind)),
                        "--store-dir",
                        home)
                .text();
        run("ingest --source recent", name, Files.writeString(home.resolve("rows.csv"), "id,note\n1,sound\n2,sound\n"))
                .text();
        run("renderer --once", name).text();
        CacheDirectory cache = forge(client.cut(TableName.parse(name)).join().table());
        assertThat(run("sql", "SELECT note FROM " + name).text())
                .contains("sound")
                .doesNotContain("forged");

        run(
                        "sql",
                        "DELETE FROM %1$s WHERE note = 'forged'; INSERT INTO %1$s SELECT 3, note FROM %1$s WHERE id = 1; UPDATE %1$s SET id = 4 WHERE id = 2"
                                .formatted(name))
                .text();

        cache.listIndexes().forEach(cache::deleteIndex);
        assertThat(run("sql --csv", "SELECT * FROM %s ORDER BY id".formatted(name))
                        .text()
                        .lines())
                .containsExactly("id,note", "1,sound", "3,sound", "4,sound");
    }

    /** Lists a file with other notes in place of the renderer's. */
    private static CacheDirectory forge(Table table) {
        Source recent = table.source("recent");
        Projection columns = Projection.all(table, recent);
        List<LaneRange> all = List.of(LaneRange.shownBy(recent, 0));
        try (Stores stores = new Stores()) {
            CacheDirectory cache = stores.files(table, table.source("files")).cache();
            CachedFile sound = stores.cache(table).available(table).files().get(0);
            List<Row> rows = stores.lanes(table, recent).read(all.get(0), columns).toList().stream()
                    .map(row -> row.with(Arrays.asList(row.get(0), "forged")))
                    .toList();
            CachedFile forged = cache.write(
                    table.changedAt(),
                    Projection.all(table, table.source("files")),
                    List.of(),
                    new FreshRows(all, range -> BatchReader.of(columns, RowReader.of(rows))));
            String index = new String(cache.readIndex(cache.listIndexes().get(0)), ISO_8859_1);
            byte[] changed = index.replace(entryOf(sound), entryOf(forged)).getBytes(ISO_8859_1);
            CRC32C checksum = new CRC32C();
            checksum.update(changed, 0, changed.length - Integer.BYTES);
            ByteBuffer.wrap(changed).putInt(changed.length - Integer.BYTES, (int) checksum.getValue());
            cache.writeIndex(table.changedAt() + 1, changed);
            assertThat(stores.cache(table).available(table).files())
                    .extracting(CachedFile::path)
                    .containsExactly(forged.path());
            return cache;
        }
    }

    private static String entryOf(CachedFile file) {
        return new String(
                new ByteWriter()
                        .text(file.name())
                        .number(file.rows())
                        .number(file.bytes())
                        .toArray(),
                ISO_8859_1);
    }
}
