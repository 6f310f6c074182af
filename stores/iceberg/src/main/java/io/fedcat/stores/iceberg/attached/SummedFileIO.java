package io.fedcat.stores.iceberg.attached;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.stores.attach.FileSums;
import io.fedcat.stores.attach.ManifestListPointer;
import io.fedcat.stores.attach.SumList;
import io.fedcat.stores.iceberg.metadata.ManifestCache;
import io.fedcat.stores.parquet.FileDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/**
 * Opens an attached snapshot's files so that no reader gets a byte which differs from the snapshot's {@link FileSums}. A process reads all
 * of a file before it first uses it. If the snapshot has only the sums of groups, it reads the others of its group too.
 */
record SummedFileIO(
        FileIO io,
        ManifestCache cache,
        long snapshotId,
        ManifestListPointer pointer,
        FileSums sums,
        Function<FileSums, SumList> lists)
        implements FileIO {
    private static final int HEAP_PER_PATH = 300;

    private record DigestOf(String path) {}

    /** @param sum its own or its group's, which it was found to fit */
    private record Proved(FileDigest digest, int sum) implements ManifestCache.Sized {
        @Override
        public long heapBytes() {
            return HEAP_PER_PATH + digest.heapBytes();
        }
    }

    private record GroupsOf(String manifestList) {}

    private record Groups(Map<Integer, List<String>> paths) implements ManifestCache.Sized {
        @Override
        public long heapBytes() {
            return HEAP_PER_PATH * paths.values().stream().mapToLong(List::size).sum();
        }
    }

    @Override
    public InputFile newInputFile(String path) {
        return guarded(path, io.newInputFile(path));
    }

    @Override
    public InputFile newInputFile(String path, long length) {
        return guarded(path, io.newInputFile(path, length));
    }

    @Override
    public OutputFile newOutputFile(String path) {
        return io.newOutputFile(path);
    }

    @Override
    public void deleteFile(String path) {
        io.deleteFile(path);
    }

    /** Empty if the snapshot has no sum for it. */
    Optional<FileDigest> digestOf(String location) {
        String path = SnapshotSums.pathOf(location);
        Optional<Integer> expected = sums.hasList()
                ? lists.apply(sums).find(path).stream().boxed().findAny()
                : Optional.ofNullable(sums.byGroup().get(FileSums.groupOf(path)));
        return expected.map(sum -> {
            Proved known = cache.find(new DigestOf(path), Proved.class);
            return known != null && known.sum() == sum ? known.digest() : prove(path, sum);
        });
    }

    private InputFile guarded(String path, InputFile file) {
        return digestOf(path).map(digest -> digest.guarding(file)).orElse(file);
    }

    /** What is remembered of a file may be from before it was attached anew, so a mismatch counts only after a new reading. */
    private FileDigest prove(String path, int sum) {
        List<String> group = sums.hasList()
                ? List.of(path)
                : Stream.concat(
                                Stream.of(path),
                                groups().paths().getOrDefault(FileSums.groupOf(path), List.of()).stream())
                        .distinct()
                        .toList();
        Map<String, FileDigest> fresh = new HashMap<>();
        for (boolean remembering : List.of(true, false)) {
            List<FileDigest> digests = new ArrayList<>();
            for (String each : group) {
                Proved known = remembering ? cache.find(new DigestOf(each), Proved.class) : null;
                digests.add(
                        known != null
                                ? known.digest()
                                : fresh.computeIfAbsent(each, unread -> FileDigest.of(io, each)));
            }
            if (digests.stream().mapToInt(FileDigest::checksum).sum() == sum) {
                for (int i = 0; i < group.size(); i++) {
                    Proved proved = new Proved(digests.get(i), sum);
                    cache.get(new DigestOf(group.get(i)), Proved.class, other -> other.sum() == sum, other -> proved);
                }
                return digests.get(0);
            }
            if (!digests.get(0).isNeeded() && group.size() > 1) {
                return digests.get(0);
            }
        }
        throw new MissingDataException(
                "expected the attached file %s%s to match the checksum that was taken when it was attached; found it damaged. Restore it from a copy. If it is sound, %s"
                        .formatted(
                                path,
                                group.size() == 1 ? "" : ", together with " + group.subList(1, group.size()) + ",",
                                FileSums.TAKE_ANEW));
    }

    private Groups groups() {
        return cache.get(
                new GroupsOf(pointer.path()),
                Groups.class,
                any -> true,
                none -> new Groups(new SnapshotSums(io, snapshotId, pointer).groups()));
    }
}
