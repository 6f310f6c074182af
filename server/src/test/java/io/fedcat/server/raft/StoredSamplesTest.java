package io.fedcat.server.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import io.fedcat.catalog.Backup;
import io.fedcat.catalog.CatalogSnapshot;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.cluster.Member;
import io.fedcat.server.state.Applied;
import io.fedcat.server.state.Entries;
import io.fedcat.server.state.ReplicatedCatalog;
import io.fedcat.server.storage.SegmentLog;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * At each level, this release must decide and write exactly what the release of that level did, or the two could not share a
 * cluster. If this fails, put the change behind a new level. Never make the sample of a released level again.
 */
class StoredSamplesTest {
    private static final Path SAMPLES = Path.of("..", "harness", "upgrade", "samples");

    /** A snapshot's file has the running hash and its complement before the catalog, and a checksum after it. */
    private static final int HEAD_BYTES = 2 * Long.BYTES;

    @TempDir
    Path sample;

    static IntStream levels() {
        return IntStream.rangeClosed(FormatLevel.OLDEST.number(), FormatLevel.NEWEST.number());
    }

    @ParameterizedTest
    @MethodSource("levels")
    void replayingTheLogGivesTheSnapshotsHashAndBytes(int level) throws Exception {
        unpack(level);
        Path snapshot;
        try (Stream<Path> snapshots = Files.list(sample.resolve("disk").resolve(RaftNode.SNAPSHOTS))) {
            snapshot = snapshots.findAny().orElseThrow();
        }
        long index = Long.parseLong(snapshot.getFileName().toString().replace("snapshot_", ""));
        Path file = snapshot.resolve(SnapshotFile.NAME);
        byte[] stored = Files.readAllBytes(file);
        Applied loaded = SnapshotFile.read(index, file).applied();

        Applied replayed = replayThrough(index);

        assertThat(replayed.catalog().level().number()).isEqualTo(level);
        assertThat(replayed.catalog().version()).isEqualTo(loaded.catalog().version());
        assertThat(replayed.hash()).isEqualTo(loaded.hash());
        // After level 11 a snapshot is several files, which each voter divides in its own way.
        byte[] catalog =
                level > 11 ? bytesOf(loaded) : Arrays.copyOfRange(stored, HEAD_BYTES, stored.length - Integer.BYTES);
        assertThat(Arrays.mismatch(bytesOf(replayed), catalog))
                .as("the first byte that a replay changes")
                .isEqualTo(-1);
        assertThat(Arrays.mismatch(bytesOf(loaded), catalog))
                .as("the first byte that a load changes")
                .isEqualTo(-1);
    }

    @ParameterizedTest
    @MethodSource("levels")
    void aBackupIsWrittenAgainAsItWas(int level) throws Exception {
        unpack(level);
        byte[] stored = Files.readAllBytes(sample.resolve("backup"));
        ByteArrayOutputStream again = new ByteArrayOutputStream();

        Backup backup = Backup.read(new ByteArrayInputStream(stored));
        backup.write(again);
        assertThat(Backup.check(new ByteArrayInputStream(stored))).isEqualTo(backup.outline());

        assertThat(again.toByteArray()).isEqualTo(stored);
    }

    private Applied replayThrough(long last) throws IOException {
        ReplicatedCatalog machine = new ReplicatedCatalog(Member.parse("n1@localhost:1:2"));
        try (SegmentLog log = new SegmentLog(sample.resolve("disk").resolve(RaftNode.LOG), Stores.SEGMENT_BYTES)) {
            for (long index = 1; index <= last; index++) {
                LogEntry entry = LogEntryV2CodecFactory.getInstance().decoder().decode(requireNonNull(log.read(index)));
                if (entry.getType() == EntryType.ENTRY_TYPE_DATA) {
                    machine.apply(entry.getId().getTerm(), index, entry.getData(), Entries.decode(entry.getData()));
                }
            }
        }
        return machine.applied();
    }

    private static byte[] bytesOf(Applied applied) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        CatalogSnapshot.write(applied.catalog(), bytes);
        return bytes.toByteArray();
    }

    private void unpack(int level) throws IOException, InterruptedException {
        Path archive = SAMPLES.resolve(level + ".tar.gz");
        assertThat(archive)
                .as("the sample that 'harness/upgrade/make-sample %d' writes", level)
                .exists();
        Process tar = new ProcessBuilder("tar", "-C", sample.toString(), "-xzf", archive.toString()).start();
        assertThat(tar.waitFor()).isZero();
    }
}
