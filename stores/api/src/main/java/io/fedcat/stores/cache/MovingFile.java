package io.fedcat.stores.cache;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.EachLane;
import io.fedcat.stores.Stores;
import io.fedcat.stores.row.BatchReader;
import java.util.List;

/** A cached file that a hand-off means to take. Unless a {@link Voucher} bears its index out, the same rows are read from their store. */
public final class MovingFile {
    private final Stores stores;
    private final Table table;
    private final Source source;
    private final Cover.Piece piece;
    private final boolean needsVoucher;
    private volatile boolean passedOver;

    /** @param level the catalog's. Nobody signs a file below level 13. */
    public MovingFile(Stores stores, Table table, Cover.Piece piece, FormatLevel level) {
        this.stores = stores;
        this.table = table;
        this.source = table.source(piece.source());
        this.piece = piece;
        this.needsVoucher = level.has(FormatLevel.LEVEL_13) || !piece.sieve().isAll();
    }

    public CachedFile file() {
        return piece.file();
    }

    public List<LaneRange> ranges() {
        return piece.ranges();
    }

    public boolean isOfRowStore() {
        return source.kind() == SourceKind.ROWS;
    }

    public boolean needsVoucher() {
        return needsVoucher;
    }

    /** Whether a file with this voucher has exactly the rows that the cut shows in the ranges. */
    public boolean accepts(Voucher voucher) {
        return piece.sieve().isAll()
                && voucher.schema()
                        .equals(ChunkSchema.of(table, source, TableCache.requireHome(table))
                                .identity())
                && voucher.isOfExactly(ranges())
                && (source.kind() == SourceKind.LOG
                        || EachLane.map(ranges(), stores.rows(table, source)::writesIn).stream()
                                .flatMap(List::stream)
                                .allMatch(voucher::includes));
    }

    public BatchReader readFromStore() {
        passedOver = true;
        return BatchReader.concat(ranges(), Rendering.reader(stores, table, source, ranges()));
    }

    public boolean wasReadFromStore() {
        return passedOver;
    }
}
