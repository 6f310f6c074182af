package io.fedcat.server.monitor;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The lags of the tables that hold positions, as bytes in a fixed number of buckets. As objects they were more than half of a large
 * catalog's heap, and the collector had to mark them all. One thread changes it, and any may read.
 */
final class SeenTables {
    private static final int BUCKET_BITS = 14;
    private static final List<SourceKind> KINDS = List.of(SourceKind.values());

    /** @param sources its logs and row stores */
    record Seen(long id, TableName name, List<SourceLag> sources) {}

    /** Each table's id and length, and then the rest of its {@link Seen}. */
    private final AtomicReferenceArray<byte[]> buckets = new AtomicReferenceArray<>(1 << BUCKET_BITS);

    /** By bucket, what waits in it. It is null while that must be added up again. */
    private final @Nullable Sum[] sums = new Sum[1 << BUCKET_BITS];

    /** Both are in the order of {@link #KINDS}. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Sum(int bucket, double[] positions, long[] earliestMs) {}

    /** By the table's id, since a name can come back. */
    @Nullable
    Seen get(long id) {
        byte[] bucket = buckets.get(bucketOf(id));
        for (ByteReader in = bucket == null ? null : new ByteReader(bucket); in != null && in.remaining() > 0; ) {
            if (in.number() == id) {
                return read(id, new ByteReader(in.bytes()));
            }
            in.skipText();
        }
        return null;
    }

    void put(Seen seen) {
        ByteWriter out = without(bucketOf(seen.id), seen.id);
        replace(bucketOf(seen.id), out.number(seen.id).bytes(bytesOf(seen)));
    }

    void remove(long id) {
        if (buckets.get(bucketOf(id)) != null) {
            replace(bucketOf(id), without(bucketOf(id), id));
        }
    }

    /** It decodes every table. */
    void removeIf(Predicate<Seen> gone) {
        for (int bucket = 0; bucket < sums.length; bucket++) {
            allIn(bucket).stream().filter(gone).forEach(seen -> remove(seen.id));
        }
    }

    /** It decodes the buckets that have changed, and those of the worst. */
    HandOffBacklog backlogOf(SourceKind kind, Pace pace) {
        List<Sum> all = new ArrayList<>();
        for (int bucket = 0; bucket < sums.length; bucket++) {
            if (buckets.get(bucket) != null) {
                pace.step();
                all.add(sumOf(bucket));
            }
        }
        List<SourceLag> worst = all.stream()
                .sorted(Comparator.comparingLong(sum -> sum.earliestMs[KINDS.indexOf(kind)]))
                .limit(HandOffBacklog.MAX_NAMED)
                .flatMap(sum -> waitingIn(sum.bucket))
                .filter(lag -> lag.kind() == kind)
                .sorted(Comparator.comparingLong(SourceLag::earliestMs))
                .limit(HandOffBacklog.MAX_NAMED)
                .toList();
        return new HandOffBacklog(
                all.stream()
                        .mapToDouble(sum -> sum.positions[KINDS.indexOf(kind)])
                        .sum(),
                worst);
    }

    private Sum sumOf(int bucket) {
        Sum known = sums[bucket];
        if (known != null) {
            return known;
        }
        Sum sum = new Sum(bucket, new double[KINDS.size()], new long[KINDS.size()]);
        Arrays.fill(sum.earliestMs, Long.MAX_VALUE);
        waitingIn(bucket).forEach(lag -> {
            int kind = KINDS.indexOf(lag.kind());
            sum.positions[kind] += lag.positions();
            sum.earliestMs[kind] = Math.min(sum.earliestMs[kind], lag.earliestMs());
        });
        sums[bucket] = sum;
        return sum;
    }

    private Stream<SourceLag> waitingIn(int bucket) {
        return allIn(bucket).stream().flatMap(seen -> seen.sources.stream()).filter(lag -> lag.positions() > 0);
    }

    private List<Seen> allIn(int bucket) {
        byte[] bytes = buckets.get(bucket);
        List<Seen> all = new ArrayList<>();
        for (ByteReader in = bytes == null ? null : new ByteReader(bytes); in != null && in.remaining() > 0; ) {
            all.add(read(in.number(), new ByteReader(in.bytes())));
        }
        return all;
    }

    private ByteWriter without(int bucket, long id) {
        byte[] bytes = buckets.get(bucket);
        if (bytes == null) {
            return new ByteWriter();
        }
        ByteWriter out = new ByteWriter(bytes.length + 128);
        for (ByteReader in = new ByteReader(bytes); in.remaining() > 0; ) {
            int from = bytes.length - in.remaining();
            boolean other = in.number() != id;
            in.skipText();
            if (other) {
                out.raw(bytes, from, bytes.length - in.remaining() - from);
            }
        }
        return out;
    }

    private void replace(int bucket, ByteWriter tables) {
        buckets.set(bucket, tables.size() == 0 ? null : tables.toArray());
        sums[bucket] = null;
    }

    private static byte[] bytesOf(Seen seen) {
        return TableName.write(new ByteWriter(), seen.name)
                .list(seen.sources, (out, lag) -> lag.write(out))
                .toArray();
    }

    private static Seen read(long id, ByteReader in) {
        TableName name = TableName.read(in);
        return new Seen(id, name, in.list(item -> SourceLag.read(name, item)));
    }

    /** Tables that were made together tend to change together, and so share buckets. */
    private static int bucketOf(long id) {
        return (int) (((id >>> 4) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - BUCKET_BITS));
    }
}
