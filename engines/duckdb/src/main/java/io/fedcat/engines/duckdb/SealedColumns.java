package io.fedcat.engines.duckdb;

import io.fedcat.data.file.Seal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The {@link Seal}s of one local copy, for the sets of columns that were last read. */
final class SealedColumns {
    private static final int MAX_SEALS = 4;
    private static final int BUFFER_BYTES = 8 << 10;

    private record Sealed(Set<?> parts, Seal seal) {
        /** A copy that was fetched ahead has the columns of all recent queries. */
        Seal ofOnly(Set<?> wanted) {
            return seal.without(parts.stream()
                    .filter(part -> part instanceof Integer && !wanted.contains(part))
                    .map(Integer.class::cast)
                    .collect(Collectors.toSet()));
        }
    }

    private final Path path;

    /** The latest comes first. */
    private volatile List<Sealed> seals = List.of();

    SealedColumns(Path path) {
        this.path = path;
    }

    /** Reads the file, to see that DuckDB would either get these parts as they were checked, or fail. */
    boolean areIntact(Set<?> parts) {
        return seals.stream()
                .filter(each -> each.parts().containsAll(parts))
                .min(Comparator.comparingInt(each -> each.parts().size()))
                .filter(each -> holds(each.ofOnly(parts)))
                .isPresent();
    }

    synchronized void add(Set<?> parts, Seal seal) {
        seals = Stream.concat(Stream.of(new Sealed(parts, seal)), seals.stream())
                .limit(MAX_SEALS)
                .toList();
    }

    boolean isEmpty() {
        return seals.isEmpty();
    }

    synchronized void clear() {
        seals = List.of();
    }

    private boolean holds(Seal seal) {
        try (FileChannel file = FileChannel.open(path)) {
            return seal.holdsFor(file, ByteBuffer.allocate(BUFFER_BYTES));
        } catch (IOException gone) {
            return false;
        }
    }
}
