package io.fedcat.stores.core.cache;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.model.Limits;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.Chunk;
import io.fedcat.stores.cached.ChunkSchema;
import io.fedcat.stores.cached.LaneRanges;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongUnaryOperator;

/**
 * All that the cache has of the positions that a log or a row store shows, for a salvage. Unlike a {@link Cover} it asks that store nothing, so a row may be
 * there twice, or as it was before a correction. It also takes the files that a change of schema has made useless to queries.
 */
public final class LastCopies {
    private static final System.Logger LOG = System.getLogger(LastCopies.class.getName());

    private final Stores stores;
    private final Table table;
    private final Source source;
    private final List<Chunk> chunks;

    /** Whether a row is lost that was cached at a revision. */
    public interface Lost {
        boolean test(long revision, long position);
    }

    /** @throws StoreException if the cache cannot be asked */
    public LastCopies(Stores stores, Table table, Source source) {
        this.stores = stores;
        this.table = table;
        this.source = source;
        this.chunks = TableCache.homeOf(table)
                .map(home -> {
                    // On an empty mount point, nothing would seem to be cached.
                    stores.requireMarker(table, home);
                    ChunkSchema schema = ChunkSchema.of(table, source, home);
                    return find(new TableCache(stores), table, source, schema);
                })
                .orElse(List.of());
    }

    /** The writer of the newest index may not have known a file, or be of a release that dropped it. So older ones fill its gaps. */
    private static List<Chunk> find(TableCache cache, Table table, Source source, ChunkSchema schema) {
        List<Chunk> found = new ArrayList<>(cache.find(table));
        found.removeIf(chunk -> !chunk.schema().isOf(schema, source));
        LaneRanges gaps = LaneRanges.shownBy(source);
        found.stream().filter(chunk -> !chunk.sieve().isPatch()).forEach(chunk -> gaps.take(chunk.ranges()));
        CacheDirectory directory = cache.directory(table);
        Index index = Index.NONE;
        for (Iterator<String> names = directory.listIndexes().iterator(); names.hasNext() && !gaps.isEmpty(); ) {
            index = Index.read(directory, names.next(), index).orElse(Index.NONE);
            List<Chunk> filling = index.chunks().stream()
                    .filter(chunk -> chunk.schema().isOf(schema, source)
                            && chunk.ranges().stream().anyMatch(gaps::containsAny))
                    .toList();
            filling.stream().filter(chunk -> !chunk.sieve().isPatch()).forEach(chunk -> gaps.take(chunk.ranges()));
            found.addAll(filling);
        }
        return found.stream().distinct().toList();
    }

    /**
     * The chunks that no query can use, as after a change of schema, and whose rows have not been rendered again. That may be because their store has
     * lost them, so they must stay in the index.
     */
    static List<Chunk> ofGaps(Table table, List<SourceCover> covers, Collection<Chunk> chunks) {
        List<Chunk> last = new ArrayList<>();
        for (SourceCover cover : covers) {
            if (!cover.gaps().isEmpty()) {
                Source source = cover.source();
                ChunkSchema schema = ChunkSchema.of(table, source, TableCache.requireHome(table));
                LaneRanges gaps = new LaneRanges(cover.gaps());
                chunks.stream()
                        .filter(chunk -> chunk.ranges().stream().anyMatch(gaps::containsAny))
                        .filter(chunk -> chunk.schema().isOf(schema, source))
                        .forEach(last::add);
            }
        }
        return last;
    }

    /**
     * Copies the lost rows of a lane into the {@link io.fedcat.stores.RescuedRows}.
     *
     * @param tokenOf gives the token for the rows that were cached at a revision
     */
    public void rescue(int lane, Lost isLost, LongUnaryOperator tokenOf) {
        LaneRange shown = LaneRange.shownBy(source, lane);
        for (Chunk chunk : chunks) {
            chunk.ranges().stream()
                    .filter(range -> range.lane() == lane)
                    .map(range -> range.onFrom(shown.from()).upTo(shown.to()))
                    .filter(range -> range.length() > 0)
                    .forEach(range -> rescue(chunk, range, isLost, tokenOf.applyAsLong(range.revision())));
        }
    }

    private void rescue(Chunk chunk, LaneRange range, Lost isLost, long token) {
        Source home = TableCache.requireHome(table);
        FileStore store = stores.files(table, home);
        Columns columns = columnsOf(chunk.schema(), home);
        DataFile file = chunk.file().listed();
        try {
            store.check(file, columns.cached());
        } catch (MissingDataException e) {
            if (store.cache().hasFile(chunk.file().name())) {
                throw new MissingDataException(
                        "could not read %s, which may have the last copy of lost rows. If it is damaged for good, delete it and run this again"
                                .formatted(file.path()),
                        e);
            }
            LOG.log(System.Logger.Level.DEBUG, () -> file.path() + " has left the cache", e);
            return;
        }
        try (BatchReader rows = store.cache().read(file, List.of(range), chunk.sieve(), columns.cached())) {
            store.rescuedRows()
                    .add(
                            token,
                            columns.rescued(),
                            rows.map(batch -> batch.filter(row -> isLost.test(range.revision(), batch.position(row)))));
        }
    }

    /** The same values, in the fields of a cached file and in those of a rescued one. */
    private record Columns(Projection cached, Projection rescued) {}

    /** Those of the table's columns that a chunk has. A file store's reader widens their values. */
    private Columns columnsOf(ChunkSchema schema, Source home) {
        List<Column> columns = new ArrayList<>();
        List<Field> cached = new ArrayList<>();
        List<Field> rescued = new ArrayList<>();
        Map<Integer, ChunkSchema.Mapped> present =
                ChunkSchema.of(table, source, home).columns();
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        table.schema().columns().forEach(column -> names.add(column.name()));
        for (Column column : table.schema().columns()) {
            ChunkSchema.Mapped then = schema.columns().get(column.id());
            if (then == null) {
                continue;
            }
            ChunkSchema.Mapped now = Objects.requireNonNull(present.get(column.id()));
            String name = column.name();
            String fileField = now.fileField();
            if (!then.field().equals(now.field()) && !column.key()) {
                // These are another field's values, so they get a name and a field id that no column has.
                name = name.substring(0, Math.min(name.length(), Limits.NAME_LENGTH / 2)) + "_before_remap";
                while (!names.add(name)) {
                    name += "_";
                }
                fileField = Integer.toString(Source.LAST_OWNER_FIELD - column.id());
            }
            columns.add(new Column(column.id(), name, column.type(), column.key()));
            cached.add(new Field(column.id(), then.fileField(), 0, true));
            rescued.add(new Field(column.id(), fileField, 0, true));
        }
        return new Columns(
                Projection.inFields(table, home, columns, cached), Projection.inFields(table, home, columns, rescued));
    }
}
