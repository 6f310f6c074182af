package io.fedcat.stores.core.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CacheCodec;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.Chunk;
import io.fedcat.stores.cached.ChunkSchema;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A long index on a real directory. It is here because its own module has no file store. */
class IndexTest {
    private static final int FILES = 20_000;
    private static final ChunkSchema SCHEMA = new ChunkSchema("rows", "somewhere", 1, Map.of());

    private final Stores stores = new Stores();
    private final CacheDirectory directory;

    IndexTest(@TempDir Path dir) {
        Source home = new Source(
                "files", SourceKind.FILES, dir.toString(), 0, List.of(new Field(1, "1", 1, false)), FileBounds.NONE);
        Schema schema = new Schema(1, List.of(new Column(1, "id", ColumnType.parse("long"), true)));
        directory = stores.files(
                        new Table(TableName.parse("t.large"), 1, 1, schema, List.of(home), new CatalogId(1)), home)
                .cache();
    }

    @AfterEach
    void closeStores() {
        stores.close();
    }

    @Test
    void aRoundWritesOnlyWhatHasChangedAlthoughEveryRevisionHasRisen() {
        Index first = Index.write(directory, 1, chunks(0, FILES, 7), Index.NONE, () -> true);
        Set<String> pages = directory.listFiles().keySet();
        List<Chunk> later = chunks(300, FILES + 300, 8);
        later.set(5_000, chunk(5_300, 7));
        Index second = Index.write(directory, 2, later, first, () -> true);

        assertThat(directory.listFiles().size() - pages.size()).isBetween(1, 2);
        assertThat(directory.readIndex(second.name()).length).isLessThan(60_000);
        assertThat(Set.copyOf(Index.newest(directory, Index.NONE).chunks())).isEqualTo(Set.copyOf(later));
        assertThat(second.fileNames())
                .containsAll(second.pages().stream().map(IndexPage::name).toList());
    }

    @Test
    void aLostPageCostsOnlyItsOwnFilesAndIsWrittenAgain() {
        List<Chunk> all = chunks(0, 1000, 7);
        KnownChunks writer = new KnownChunks(directory);
        writer.settle(1, all, true, () -> true);
        directory.deleteFiles(
                List.of(Index.newest(directory, Index.NONE).pages().get(0).name()));
        assertThat(Index.newest(directory, Index.NONE).chunks()).hasSize(1000 - IndexPage.CHUNKS);

        writer.dropMissingFiles(writer.fileCheck().get());
        writer.settle(2, all, true, () -> true);
        assertThat(Set.copyOf(Index.newest(directory, Index.NONE).chunks())).isEqualTo(Set.copyOf(all));
    }

    @Test
    void belowLevel12ThereAreNoPages() {
        Index index = Index.write(directory, 1, chunks(0, 1000, 7), Index.NONE, () -> false);

        assertThat(directory.listFiles()).isEmpty();
        assertThat(CacheCodec.opened(directory.readIndex(index.name()), 1)).isPresent();
    }

    private List<Chunk> chunks(int from, int to, long revision) {
        return IntStream.range(from, to)
                .mapToObj(number -> chunk(number, revision))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private Chunk chunk(int number, long revision) {
        CachedFile file = new CachedFile(directory.pathOf("v" + (1_000_000 + number) + ".parquet"), 100, 1, Map.of());
        return new Chunk(
                file, SCHEMA, List.of(new LaneRange(number % 16, 100L * number, 100L * number + 100, revision)));
    }
}
