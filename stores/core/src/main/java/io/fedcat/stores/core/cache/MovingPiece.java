package io.fedcat.stores.core.cache;

import io.fedcat.data.row.BatchReader;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.ChunkSchema;
import io.fedcat.stores.cached.FreshRows;
import io.fedcat.stores.cached.MovingFile;
import io.fedcat.stores.cached.Voucher;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** A piece of a cover, as a hand-off takes it. */
public final class MovingPiece implements MovingFile {
    private final Stores stores;
    private final Table table;
    private final Source source;
    private final Cover.Piece piece;

    private volatile boolean passedOver;
    private volatile Supplier<Optional<Set<String>>> unread = Optional::empty;

    public MovingPiece(Stores stores, Table table, Cover.Piece piece) {
        this.stores = stores;
        this.table = table;
        this.source = table.source(piece.source());
        this.piece = piece;
    }

    @Override
    public CachedFile file() {
        return piece.file();
    }

    @Override
    public List<LaneRange> ranges() {
        return piece.ranges();
    }

    @Override
    public boolean isOfRowStore() {
        return source.kind() == SourceKind.ROWS;
    }

    @Override
    public boolean accepts(Voucher voucher) {
        CacheDirectory.Selection all = new CacheDirectory.Selection(file(), ranges(), piece.sieve());
        unread = voucher.omissions()::unread;
        return voucher.isAllOf(all)
                && voucher.schema()
                        .equals(ChunkSchema.of(table, source, TableCache.requireHome(table))
                                .identity())
                && new VouchedRows(stores, table, source).bearOut(voucher, all);
    }

    @Override
    public BatchReader readFromStore() {
        passedOver = true;
        FreshRows rows = Rendering.reader(stores, table, source, ranges());
        unread = () -> rows.omissions().get().unread();
        return BatchReader.concat(ranges(), rows.read());
    }

    @Override
    public boolean wasReadFromStore() {
        return passedOver;
    }

    @Override
    public Optional<Set<String>> unreadFields() {
        return unread.get();
    }
}
