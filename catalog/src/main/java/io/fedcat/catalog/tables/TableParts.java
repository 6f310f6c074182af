package io.fedcat.catalog.tables;

import io.fedcat.catalog.collections.HashTrie;
import io.fedcat.catalog.collections.Intact;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.catalog.snapshot.Part;
import io.fedcat.catalog.snapshot.PartReader;
import io.fedcat.catalog.snapshot.PartWriter;
import io.fedcat.catalog.snapshot.Reading;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parts that hold a snapshot's tables. They lie in layers, each with the tables that were defined since the layer before, as
 * they were when it was written. The main file has only what came later: the ids of dropped tables, the newest definitions whole,
 * and of the other changed tables all but their definitions.
 */
public final class TableParts {
    public static final TableParts NONE = new TableParts(List.of(), new long[0], 0, 0, 0, null);

    /** Parts are loaded side by side, and a download that breaks keeps those that it has. */
    private static final int TABLES_IN_PART = 32_768;

    /** Fewer tables or bytes than these are not worth files of their own. */
    private static final int LEAST_TABLES = 1000;

    private static final long LEAST_BYTES = 1 << 20;

    /** @param ids of its tables */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Layer(long version, long writtenAtMs, List<Part> parts, long[] ids) {}

    private final List<Layer> layers;

    /** Those in any layer, in order, and each once. */
    private final long[] ids;

    private final long lastSnapshotVersion;

    /** The definitions that main files have had since the last layer. Once they outweigh a file of their own, they get one. */
    private final long definedBytes;

    /** What else main files have repeated. Once that is as much as all the layers, those are written anew. */
    private final long repeatedBytes;

    /** The tables that the last main file had, if this process wrote it. The next has those, and the ones that have changed since. */
    private final @Nullable List<TableName> inLastMain;

    private TableParts(
            List<Layer> layers,
            long[] ids,
            long lastSnapshotVersion,
            long definedBytes,
            long repeatedBytes,
            @Nullable List<TableName> inLastMain) {
        this.inLastMain = inLastMain;
        this.layers = layers;
        this.ids = ids;
        this.lastSnapshotVersion = lastSnapshotVersion;
        this.definedBytes = definedBytes;
        this.repeatedBytes = repeatedBytes;
    }

    private static long[] idsIn(List<Layer> layers) {
        long[] all =
                layers.stream().flatMapToLong(layer -> Arrays.stream(layer.ids)).toArray();
        Arrays.sort(all);
        return IntStream.range(0, all.length)
                .filter(i -> i == 0 || all[i] != all[i - 1])
                .mapToLong(i -> all[i])
                .toArray();
    }

    public List<Part> parts() {
        return layers.stream().flatMap(layer -> layer.parts.stream()).toList();
    }

    /**
     * Writes the tables of a later value of the same catalog.
     *
     * @return what the snapshot after this one may share
     */
    public TableParts write(Tables tables, long version, long clockMs, PartWriter files, FrameWriter out)
            throws IOException {
        boolean anew = !parts().stream().allMatch(files::canShare) || isSpent(tables, clockMs);
        TableParts shared = anew ? NONE : this;
        Changes changes = shared.changesIn(tables);
        if (changes.defined.size() >= LEAST_TABLES || (anew ? bytes() : definedBytes) >= LEAST_BYTES) {
            shared = shared.plusLayer(tables, changes.defined.size(), version, clockMs, files);
            changes = shared.changesIn(tables);
        }
        return shared.writeMain(tables, changes, version, out);
    }

    private long bytes() {
        return parts().stream().mapToLong(Part::bytes).sum();
    }

    private boolean isSpent(Tables tables, long clockMs) {
        return !layers.isEmpty()
                && (layers.stream().mapToLong(layer -> layer.ids.length).sum() > 2L * tables.size() + LEAST_TABLES
                        || repeatedBytes >= Math.max(LEAST_BYTES, bytes())
                        || clockMs - layers.get(0).writtenAtMs >= Part.LONGEST_LIFE_MS);
    }

    private record Changes(List<Long> dropped, List<KeptTable> defined, List<KeptTable> updated) {}

    private Changes changesIn(Tables tables) {
        List<KeptTable> defined = new ArrayList<>();
        List<KeptTable> updated = new ArrayList<>();
        long[] versions = layers.stream().mapToLong(Layer::version).toArray();
        long lastId = ids.length == 0 ? 0 : ids[ids.length - 1];
        int left = tables.size();
        for (KeptTable table : perhapsChangedIn(tables.live())) {
            left -= table.id() > lastId ? 1 : 0;
            int layer = layerOf(table, versions);
            if (layer == versions.length) {
                defined.add(table);
            } else if (table.changedAt() > versions[layer]) {
                updated.add(table);
            }
        }
        return new Changes(left == ids.length ? List.of() : idsMissingIn(tables), defined, updated);
    }

    /** All that no layer has as they are, and perhaps others, in the order of the trie. */
    private List<KeptTable> perhapsChangedIn(LiveTables live) {
        List<KeptTable> found = new ArrayList<>();
        if (inLastMain == null) {
            live.byName().forEach((name, table) -> found.add(table));
            return found;
        }
        found.addAll(live.byName().getAll(inLastMain.stream().map(Intact::key).toList()));
        found.removeIf(table -> table.changedAt() > lastSnapshotVersion);
        live.forEachChangedAfter(lastSnapshotVersion, found::add);
        found.sort(Comparator.comparing(KeptTable::name, HashTrie.order()));
        return found;
    }

    /** The first that was written under the table's schema, or their number if none was. */
    private static int layerOf(KeptTable table, long[] versions) {
        int found = Arrays.binarySearch(versions, table.schemaId());
        return found < 0 ? -found - 1 : found;
    }

    private List<Long> idsMissingIn(Tables tables) {
        BitSet live = new BitSet(ids.length);
        tables.live().byName().forEach((name, table) -> {
            int index = Arrays.binarySearch(ids, table.id());
            if (index >= 0) {
                live.set(index);
            }
        });
        live.flip(0, ids.length);
        return live.stream().mapToObj(index -> ids[index]).toList();
    }

    /** The new layer takes in the last ones while they are small and no larger than itself, so that there are never many. */
    private TableParts plusLayer(Tables tables, int defined, long version, long clockMs, PartWriter files)
            throws IOException {
        List<Layer> kept = new ArrayList<>(layers);
        long count = defined;
        while (!kept.isEmpty() && kept.get(kept.size() - 1).ids.length <= Math.min(2 * count, TABLES_IN_PART / 2)) {
            count += kept.remove(kept.size() - 1).ids.length;
        }
        long after = kept.isEmpty() ? 0 : kept.get(kept.size() - 1).version;
        List<KeptTable> own = new ArrayList<>();
        tables.live().forEachChangedAfter(after, table -> {
            if (table.schemaId() > after) {
                own.add(table);
            }
        });
        // A load then finds its names in a few long runs, and has little to sort.
        own.sort(Comparator.comparing(KeptTable::name));
        List<Part> parts = new ArrayList<>();
        for (int first = 0; first < own.size(); first += TABLES_IN_PART) {
            parts.add(files.write(
                    "tables", own.subList(first, Math.min(own.size(), first + TABLES_IN_PART)), PackedTable::store));
        }
        if (!own.isEmpty()) {
            kept.add(new Layer(
                    version,
                    clockMs,
                    parts,
                    own.stream().mapToLong(KeptTable::id).toArray()));
        }
        return new TableParts(kept, idsIn(kept), lastSnapshotVersion, 0, after == 0 ? 0 : repeatedBytes, inLastMain);
    }

    private TableParts writeMain(Tables tables, Changes changes, long version, FrameWriter out) throws IOException {
        tables.writeAllButLive(out);
        out.items(
                layers,
                (item, layer) -> item.number(layer.version)
                        .number(layer.writtenAtMs)
                        .list(layer.parts, (each, part) -> part.write(each)));
        long start = out.size();
        out.items(changes.dropped, ByteWriter::number);
        long repeated = repeatedBytes + out.size() - start;
        start = out.size();
        out.items(changes.defined, PackedTable::store);
        long defined = definedBytes + out.size() - start;
        out.item().number(changes.updated.size());
        ByteWriter scratch = new ByteWriter().at(out.level());
        long[] versions = layers.stream().mapToLong(Layer::version).toArray();
        for (KeptTable table : changes.updated) {
            TableUpdate.write(out.item(), table, versions[layerOf(table, versions)], scratch);
            repeated += table.changedAt() <= lastSnapshotVersion ? scratch.size() : 0;
        }
        out.item().number(version).number(defined).number(repeated);
        List<TableName> names = Stream.concat(changes.defined.stream(), changes.updated.stream())
                .map(KeptTable::name)
                .toList();
        return new TableParts(layers, ids, version, defined, repeated, names);
    }

    public record Loaded(Tables tables, TableParts parts) {}

    /** Reads what the main file has. The result reads the parts, so that the rest of the main file can be read meanwhile. */
    public static Reading<Loaded> read(FrameReader in, PartReader files) throws IOException {
        Tables others = Tables.readAllButLive(in);
        List<Layer> named =
                in.items(item -> new Layer(item.number(), item.number(), item.list(Part::read), new long[0]));
        Set<Long> gone = new HashSet<>(in.items(ByteReader::number));
        Slabs slabs = new Slabs();
        List<KeptTable> defined = in.items(item -> PackedTable.load(item, slabs));
        defined.forEach(table -> gone.add(table.id()));
        Map<Long, TableUpdate> updates = new HashMap<>();
        in.items(TableUpdate::read).forEach(update -> updates.put(update.id(), update));
        ByteReader tail = in.item();
        TableParts listed = new TableParts(named, new long[0], tail.number(), tail.number(), tail.number(), null);
        return new Reading<>(() -> listed.load(others, gone, defined, updates, files));
    }

    private Loaded load(
            Tables others, Set<Long> gone, List<KeptTable> defined, Map<Long, TableUpdate> updates, PartReader files)
            throws IOException {
        Slabs slabs = new Slabs();
        Iterator<List<KeptTable>> stored = files.read(parts(), item -> {
                    KeptTable table = PackedTable.load(item, slabs);
                    TableUpdate update = updates.get(table.id());
                    return update == null ? table : update.applyTo(table, files.level());
                })
                .iterator();
        List<Layer> loaded = new ArrayList<>();
        List<KeptTable> live = new ArrayList<>();
        // By id, the schema of each table that a layer may have defined anew. A table that it created has a higher id
        // than all before.
        Map<Long, Long> redefined = new HashMap<>();
        long lastId = 0;
        for (Layer layer : layers) {
            int first = live.size();
            layer.parts.forEach(part -> live.addAll(stored.next()));
            List<KeptTable> own = live.subList(first, live.size());
            long[] ownIds = own.stream().mapToLong(KeptTable::id).toArray();
            for (int i = 0; i < ownIds.length; i++) {
                if (ownIds[i] <= lastId) {
                    redefined.put(ownIds[i], own.get(i).schemaId());
                }
            }
            lastId = Math.max(lastId, Arrays.stream(ownIds).max().orElse(0));
            loaded.add(new Layer(layer.version, layer.writtenAtMs, layer.parts, ownIds));
        }
        live.removeIf(table -> gone.contains(table.id()) || redefined.getOrDefault(table.id(), 0L) > table.schemaId());
        live.addAll(defined);
        return new Loaded(
                others.with(LiveTables.of(live, files.runner())),
                new TableParts(loaded, idsIn(loaded), lastSnapshotVersion, definedBytes, repeatedBytes, null));
    }
}
