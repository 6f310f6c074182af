package io.fedcat.stores.iceberg;

import static io.fedcat.stores.contract.FileStoreContract.bounds;
import static io.fedcat.stores.contract.FileStoreContract.rows;
import static io.fedcat.stores.contract.FileStoreContract.scan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.iceberg.io.LocalFileIO;
import io.fedcat.stores.location.Tenancy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SeekableInputStream;
import org.apache.iceberg.io.SupportsPrefixOperations;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A FileIO that takes a reply that ends early for a shorter file, as the JDK's HTTP client does. */
class ShortReplyTest {
    @TempDir
    Path directory;

    private final FaultyFileIO io = new FaultyFileIO();
    private Fixture events;
    private FileStore store;

    @BeforeEach
    void openStore() {
        events = Fixture.of(SourceKind.FILES, directory.toString());
        store = new IcebergStore(Tenancy.of(events.table(), events.source()), io);
    }

    @Test
    void aFoldOrCompactionFailsOrGivesEveryRowWhicheverReplyIsCut() {
        Snapshot base = store.fold(2, events.all(), bounds(null, write(rows(0, 3)), write(rows(3, 6))));
        FileBounds unfolded = bounds(base, write(rows(6, 9)));

        cutEachReplyOf(() -> store.fold(3, events.all(), unfolded), 9);
        cutEachReplyOf(() -> store.compact(3, events.all(), base, 1 << 20).orElseThrow(), 6);
    }

    @ParameterizedTest
    @ValueSource(strings = {".parquet", ".avro"})
    void aHandOffFailsIfAFileThatItStoredCannotBeRead(String suffix) {
        io.alwaysCut = path -> path.endsWith(suffix);

        assertThatExceptionOfType(StoreException.class).isThrownBy(() -> write(rows(0, 3)));
    }

    private void cutEachReplyOf(Supplier<Snapshot> work, int rows) {
        for (int reply = 0; ; reply++) {
            io.untilCut.set(reply);
            Snapshot written;
            try {
                written = work.get();
            } catch (StoreException refused) {
                assertThat(io.untilCut).hasValueLessThan(0);
                continue;
            }
            boolean wasCut = io.untilCut.getAndSet(-1) < 0;
            assertThat(scan(store, bounds(written), events.all())).hasSize(rows);
            if (!wasCut) {
                return;
            }
        }
    }

    private Manifest write(List<Row> rows) {
        return store.write(1, events.all(), RowReader.of(rows)).orElseThrow();
    }

    private final class FaultyFileIO implements SupportsPrefixOperations {
        private final LocalFileIO disk = new LocalFileIO();
        private final AtomicInteger untilCut = new AtomicInteger(-1);
        private volatile Predicate<String> alwaysCut = path -> false;

        @Override
        public InputFile newInputFile(String path) {
            InputFile whole = disk.newInputFile(path);
            return new InputFile() {
                @Override
                public SeekableInputStream newStream() {
                    return (untilCut.getAndDecrement() == 0 || alwaysCut.test(path) ? halfOf(path) : whole).newStream();
                }

                @Override
                public long getLength() {
                    return whole.getLength();
                }

                @Override
                public String location() {
                    return whole.location();
                }

                @Override
                public boolean exists() {
                    return whole.exists();
                }
            };
        }

        private InputFile halfOf(String path) {
            try {
                byte[] bytes = Files.readAllBytes(Path.of(path));
                Path half = Files.createTempFile(directory, "half", null);
                return disk.newInputFile(Files.write(half, Arrays.copyOf(bytes, bytes.length / 2))
                        .toString());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public OutputFile newOutputFile(String path) {
            return disk.newOutputFile(path);
        }

        @Override
        public void deleteFile(String path) {
            disk.deleteFile(path);
        }

        @Override
        public Iterable<FileInfo> listPrefix(String prefix) {
            return disk.listPrefix(prefix);
        }

        @Override
        public void deletePrefix(String prefix) {
            disk.deletePrefix(prefix);
        }
    }
}
