package io.fedcat.catalog.tables;

import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.catalog.snapshot.Part;
import io.fedcat.catalog.snapshot.PartReader;
import io.fedcat.catalog.snapshot.PartWriter;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * The parts that hold all the tables as one version had them. A snapshot shares them, and its main file has only what came later:
 * the ids of dropped tables, new definitions whole, and of the other changed tables all but their definitions.
 */
public final class TableParts {
    public static final TableParts NONE = new TableParts(List.of(), 0, 0, new long[0], 0, 0);

    /** Parts are loaded side by side, and a download that breaks keeps those that it has. */
    private static final int TABLES_IN_PART = 32_768;

    /** Fewer tables or bytes than these are not worth files of their own. */
    private static final int LEAST_TABLES = 256;

    private static final long LEAST_BYTES = 1 << 20;

    /** Nothing reads a part while its node runs, so this is how long damage to one can wait for the next start. */
    private static final long LONGEST_LIFE_MS = Duration.ofHours(1).toMillis();

    private final List<Part> parts;
    private final long version;
    private final long writtenAtMs;

    /** Of the tables in the parts, in order. */
    private final long[] ids;

    private final long lastSnapshotVersion;

    /** What the main files have repeated since the parts were written. Once that is as much as new parts cost, they are due. */
    private final long repeatedBytes;

    private TableParts(
            List<Part> parts,
            long version,
            long writtenAtMs,
            long[] ids,
            long lastSnapshotVersion,
            long repeatedBytes) {
        this.parts = parts;
        this.version = version;
        this.writtenAtMs = writtenAtMs;
        this.ids = ids;
        this.lastSnapshotVersion = lastSnapshotVersion;
        this.repeatedBytes = repeatedBytes;
    }

    public List<Part> parts() {
        return parts;
    }

    /**
     * Writes the tables of a later value of the same catalog.
     *
     * @return what the snapshot after this one may share
     */
    public TableParts write(Tables tables, long newVersion, long clockMs, PartWriter files, FrameWriter out)
            throws IOException {
        TableParts shared = parts.stream().allMatch(files::canShare) ? this : NONE;
        Changes changes = shared.changesIn(tables);
        if (shared.isSpent(changes, clockMs)) {
            shared = writeAnew(tables, newVersion, clockMs, files);
            changes = new Changes(List.of(), List.of(), List.of());
        }
        return shared.writeMain(tables, changes, newVersion, out);
    }

    private record Changes(List<Long> dropped, List<KeptTable> defined, List<KeptTable> updated) {}

    private Changes changesIn(Tables tables) {
        List<KeptTable> defined = new ArrayList<>();
        List<KeptTable> updated = new ArrayList<>();
        long lastId = ids.length == 0 ? 0 : ids[ids.length - 1];
        int[] left = {0};
        tables.live().byName().forEach((name, table) -> {
            left[0] += table.id() <= lastId ? 1 : 0;
            if (table.changedAt() > version) {
                (table.schemaId() > version ? defined : updated).add(table);
            }
        });
        return new Changes(left[0] == ids.length ? List.of() : idsMissingIn(tables), defined, updated);
    }

    private List<Long> idsMissingIn(Tables tables) {
        long[] live = idsOf(tables);
        List<Long> missing = new ArrayList<>();
        int next = 0;
        for (long id : ids) {
            if (next < live.length && live[next] == id) {
                next++;
            } else {
                missing.add(id);
            }
        }
        return missing;
    }

    private static long[] idsOf(Tables tables) {
        LongStream.Builder all = LongStream.builder();
        tables.live().byName().forEach((name, table) -> all.add(table.id()));
        return all.build().sorted().toArray();
    }

    private boolean isSpent(Changes changes, long clockMs) {
        return changes.defined.size() + changes.dropped.size() >= Math.max(LEAST_TABLES, ids.length / 2)
                || repeatedBytes
                        >= Math.max(
                                LEAST_BYTES,
                                parts.stream().mapToLong(Part::bytes).sum())
                || (!parts.isEmpty() && clockMs - writtenAtMs >= LONGEST_LIFE_MS);
    }

    private static TableParts writeAnew(Tables tables, long version, long clockMs, PartWriter files)
            throws IOException {
        LiveTables live = tables.live();
        List<TableName> names = List.copyOf(live.names());
        List<Part> parts = new ArrayList<>();
        for (int first = 0; first < names.size(); first += TABLES_IN_PART) {
            List<TableName> some = names.subList(first, Math.min(names.size(), first + TABLES_IN_PART));
            parts.add(files.write("tables", some, (item, name) -> PackedTable.store(item, live.get(name))));
        }
        return new TableParts(parts, version, clockMs, idsOf(tables), version, 0);
    }

    private TableParts writeMain(Tables tables, Changes changes, long newVersion, FrameWriter out) throws IOException {
        tables.writeAllButLive(out);
        out.item().number(version).number(writtenAtMs).list(parts, (item, part) -> part.write(item));
        long before = out.size();
        out.items(changes.dropped, ByteWriter::number);
        out.items(changes.defined, PackedTable::store);
        long repeated = repeatedBytes + out.size() - before;
        out.item().number(changes.updated.size());
        ByteWriter update = new ByteWriter().at(out.level());
        for (KeptTable table : changes.updated) {
            TableState state = table.unpacked();
            TableDelta.write(update.clear(), TableDelta.withoutBounds(state.table()), state.table());
            state.writeBesideTable(update);
            out.item()
                    .number(table.id())
                    .flag(table instanceof PackedTable)
                    .number(update.size())
                    .raw(update.array(), update.size());
            repeated += table.changedAt() <= lastSnapshotVersion ? update.size() : 0;
        }
        out.item().number(repeated).number(newVersion);
        return new TableParts(parts, version, writtenAtMs, ids, newVersion, repeated);
    }

    public record Loaded(Tables tables, TableParts parts) {}

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Update(long id, boolean packed, byte[] bytes) {
        KeptTable applyTo(KeptTable earlier, FormatLevel level) {
            Table definition = TableDelta.withoutBounds(earlier.unpacked().table());
            TableState state = TableState.read(new ByteReader(bytes).at(level), definition);
            BrokenInvariant.unless(state.schemaId() == earlier.schemaId(), "the schema of its part", state.name());
            return packed ? PackedTable.ifSmall(state, level) : state;
        }
    }

    /** Reads what the main file has. The result reads the parts, so that the rest of the main file can be read meanwhile. */
    public static Supplier<Loaded> read(FrameReader in, PartReader files) throws IOException {
        Tables others = Tables.readAllButLive(in);
        ByteReader head = in.item();
        long version = head.number();
        long writtenAtMs = head.number();
        List<Part> parts = head.list(Part::read);
        Set<Long> replaced = new HashSet<>(in.items(ByteReader::number));
        List<KeptTable> defined = in.items(PackedTable::load);
        defined.forEach(table -> replaced.add(table.id()));
        Map<Long, Update> updates = new HashMap<>();
        in.items(item -> new Update(item.number(), item.flag(), item.bytes()))
                .forEach(update -> updates.put(update.id, update));
        ByteReader tail = in.item();
        long repeatedBytes = tail.number();
        long lastSnapshotVersion = tail.number();
        return () -> {
            List<List<KeptTable>> stored = files.read(parts, item -> {
                KeptTable table = PackedTable.load(item);
                Update update = updates.get(table.id());
                return update == null ? table : update.applyTo(table, files.level());
            });
            long[] ids = stored.stream()
                    .flatMap(List::stream)
                    .mapToLong(KeptTable::id)
                    .sorted()
                    .toArray();
            List<KeptTable> live = new ArrayList<>(ids.length + defined.size());
            stored.stream()
                    .flatMap(List::stream)
                    .filter(table -> !replaced.contains(table.id()))
                    .forEach(live::add);
            live.addAll(defined);
            return new Loaded(
                    others.with(LiveTables.of(live, files.runner())),
                    new TableParts(parts, version, writtenAtMs, ids, lastSnapshotVersion, repeatedBytes));
        };
    }
}
