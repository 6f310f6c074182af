package io.fedcat.stores.iceberg.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.util.Futures;
import io.fedcat.data.util.SharedReads;
import io.fedcat.data.util.SharedThreads;
import io.fedcat.stores.iceberg.io.BytesAtHand;
import io.fedcat.stores.iceberg.io.BytesAtHand.Span;
import io.fedcat.stores.parquet.Checksums;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.iceberg.io.FileIO;

/**
 * Fetches in one round trip what it takes to check a remote cached file's voucher, and keeps that for the copy and the origins that
 * are read next. Those check every byte as if it had just come.
 */
final class FreshBytes {
    /** A request takes as long as receiving about this much. */
    private static final int SMALL_FILE_BYTES = 3 << 20;

    private static final int MAGIC_BYTES = 4;
    private static final Executor READERS = new SharedThreads("cached-file-start", 64);

    private record Key(FreshBytes owner, String path, long bytes) {}

    private static final SharedReads<Key, BytesAtHand> READS = new SharedReads<>();

    private static final Cache<Key, BytesAtHand> KEPT = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / 32)
            .<Key, BytesAtHand>weigher((key, kept) -> 1000 + (int) kept.heapBytes())
            .expireAfterWrite(Duration.ofSeconds(2))
            .executor(Runnable::run)
            .build();

    private final FileIO io;

    FreshBytes(FileIO io) {
        this.io = io;
    }

    /** @param whole whether all of a small file will be wanted */
    FileIO fetch(DataFile file, boolean whole) {
        long tail = Checksums.tailOf(file.path(), file.bytes())
                .map(Checksums.Part::start)
                .orElse(0L);
        // Whoever may write to the cache chooses these numbers.
        if (tail < MAGIC_BYTES || tail >= file.bytes() || file.bytes() - tail > SMALL_FILE_BYTES) {
            return io;
        }
        Key key = new Key(this, file.path(), file.bytes());
        return READS.get(key, () -> {
            BytesAtHand fetched = new BytesAtHand(
                    io, file.path(), file.bytes(), spansOf(file, whole && file.bytes() <= SMALL_FILE_BYTES ? 0 : tail));
            KEPT.put(key, fetched);
            return fetched;
        });
    }

    FileIO ifKept(DataFile file, FileIO otherwise) {
        return Objects.requireNonNullElse(KEPT.getIfPresent(new Key(this, file.path(), file.bytes())), otherwise);
    }

    private List<Span> spansOf(DataFile file, long from) {
        if (from == 0) {
            return List.of(fetch(file, 0, file.bytes()));
        }
        CompletableFuture<Span> magic = CompletableFuture.supplyAsync(() -> fetch(file, 0, MAGIC_BYTES), READERS);
        return List.of(fetch(file, from, file.bytes()), Futures.await(magic));
    }

    private Span fetch(DataFile file, long from, long to) {
        try {
            return BytesAtHand.fetch(io.newInputFile(file.path(), file.bytes()), from, to);
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw MissingDataException.unlessOutOfReach("could not read " + file.path(), e);
        }
    }
}
