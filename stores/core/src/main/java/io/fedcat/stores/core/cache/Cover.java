package io.fedcat.stores.core.cache;

import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.Sieve;
import java.util.List;

/** Where to read the rows of a cut's logs and row stores. Each of their positions is in exactly one piece or gap. */
public record Cover(List<Piece> pieces, List<Gap> gaps) {
    /**
     * Positions that a cached file holds exactly as the cut shows them.
     *
     * @param source the name of the log or row store
     * @param ranges with the cut's revisions, so that the store can be read instead
     * @param whole whether any reader of Parquet may read all of the file, less the {@link HiddenRows} of its sieve
     */
    public record Piece(String source, CachedFile file, List<LaneRange> ranges, boolean whole, Sieve sieve) {
        public Piece {
            ranges = List.copyOf(ranges);
        }

        Piece with(Sieve other) {
            return new Piece(source, file, ranges, whole, other);
        }
    }

    /** Positions that must be read from their store. */
    public record Gap(String source, LaneRange range) {}

    public Cover {
        pieces = List.copyOf(pieces);
        gaps = List.copyOf(gaps);
    }

    /** The files that have rows, for a reader that can only read whole files. The cover must be {@linkplain TableCache#complete complete}. */
    public List<CachedFile> files() {
        if (!gaps.isEmpty() || !pieces.stream().allMatch(Piece::whole)) {
            throw new IllegalStateException("expected a cover of whole files; found gaps or parts of files");
        }
        return pieces.stream().map(Piece::file).filter(file -> file.rows() > 0).toList();
    }
}
