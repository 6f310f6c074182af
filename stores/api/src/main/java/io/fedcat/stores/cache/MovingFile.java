package io.fedcat.stores.cache;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.row.BatchReader;
import java.util.List;

/** A cached file that a hand-off means to take. Unless a {@link Voucher} bears its index out, the same rows are read from their store. */
public final class MovingFile {
    private final Stores stores;
    private final Table table;
    private final Source source;
    private final Cover.Piece piece;

    private volatile boolean passedOver;

    public MovingFile(Stores stores, Table table, Cover.Piece piece) {
        this.stores = stores;
        this.table = table;
        this.source = table.source(piece.source());
        this.piece = piece;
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

    /** Whether a file with this voucher has exactly the rows that the cut shows in the ranges. */
    public boolean accepts(Voucher voucher) {
        CacheDirectory.Selection all = new CacheDirectory.Selection(file(), ranges(), piece.sieve());
        return voucher.isAllOf(all)
                && voucher.schema()
                        .equals(ChunkSchema.of(table, source, TableCache.requireHome(table))
                                .identity())
                && new VouchedRows(stores, table, source).bearOut(voucher, all);
    }

    public BatchReader readFromStore() {
        passedOver = true;
        return BatchReader.concat(
                ranges(), Rendering.reader(stores, table, source, ranges()).read());
    }

    public boolean wasReadFromStore() {
        return passedOver;
    }
}
