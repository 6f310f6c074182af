package io.fedcat.catalog.tables;

import io.fedcat.catalog.budget.Shares;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.PackedList;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.ManifestList;
import io.fedcat.model.table.NewFields;
import io.fedcat.model.table.Source;
import java.io.IOException;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The memory that each namespace's tables take. A table is charged the sum of its parts, and a change is charged for the parts
 * that it replaced, so that a commit need not read a whole table.
 *
 * @param definitions what only a change of the schema, the sources or the lanes can raise. So a catalog that is full of
 *     tables still takes their publishes, hand-offs and folds.
 * @param workingState what those commits leave behind
 */
record TableCharges(Shares definitions, Shares workingState) {
    static final TableCharges NONE = new TableCharges(Shares.NONE, Shares.NONE);

    private static final long TABLE_BYTES = 1024;
    private static final long SOURCE_BYTES = 512;

    /** Its start, its end, its revision and where it was attached, each in chunks. */
    private static final long LANE_BYTES = 44;

    private static final long MARKED_LANE_BYTES = 9;
    private static final long ROW_LANE_BYTES = 200;
    private static final long STAIR_BYTES = 40;
    private static final long FINISH_BYTES = 32;

    /** A manifest, a mark, a note or a name, with its place in a collection. */
    private static final long ITEM_BYTES = 100;

    /** Either is null if the table did not exist. */
    TableCharges changed(String namespace, @Nullable TableState before, @Nullable TableState after, FormatLevel level) {
        Change change = new Change(before, after);
        long defined = change.in(state -> state.table().name(), name -> TABLE_BYTES + Shares.bytesOf(name.toString()))
                + change.in(state -> state.table().schema().columns(), TableCharges::ofColumns)
                + change.inSources(TableCharges::haveSameDefinition, TableCharges::definitionOf)
                + change.in(
                        TableState::marks,
                        marks -> marks.values().stream()
                                .mapToLong(TableCharges::bytesOf)
                                .sum())
                + change.in(
                        TableState::detachedRowStores,
                        names ->
                                names.stream().mapToLong(TableCharges::itemWith).sum())
                + change.in(TableState::intake, LogIntake::estimatedBytes)
                + (level.has(FormatLevel.LEVEL_14)
                        ? change.in(TableState::intake, LogIntake::bytesOfFormerDefinitions)
                        : 0)
                + change.in(TableState::retiredKeys, RetiredKeys::bytes);
        long working = change.inSources((was, is) -> false, TableCharges::workingStateOf)
                + change.in(
                        TableState::rowLanes,
                        lanes -> ROW_LANE_BYTES * lanes.byId().size() + STAIR_BYTES * lanes.stairs())
                + change.in(TableState::progress, TableCharges::bytesOf);
        return defined == 0 && working == 0
                ? this
                : new TableCharges(definitions.plus(namespace, defined), workingState.plus(namespace, working));
    }

    TableCharges raised(TableState table, FormatLevel from, FormatLevel to) {
        String namespace = table.name().namespace();
        return changed(namespace, null, table, to).changed(namespace, table, null, from);
    }

    void write(FrameWriter out) throws IOException {
        definitions.write(out);
        workingState.write(out);
    }

    static TableCharges read(FrameReader in) throws IOException {
        return new TableCharges(Shares.read(in), Shares.read(in));
    }

    @SuppressWarnings("ReferenceEquality") // It reads none of the parts, which are seldom in the processor's cache.
    private static boolean haveSameDefinition(Source was, Source is) {
        return was.name() == is.name()
                && was.location() == is.location()
                && was.move() == is.move()
                && was.newFields() == is.newFields()
                && was.mapping() == is.mapping()
                && was.marks() == is.marks()
                && lanesOf(was) == lanesOf(is);
    }

    private static int lanesOf(Source source) {
        return source.bounds() instanceof LaneBounds lanes ? lanes.count() : 0;
    }

    static long ofColumns(List<Column> columns) {
        return 2 * PackedList.of(Column.PACKING, columns).bytes();
    }

    static long definitionOf(Source source) {
        return SOURCE_BYTES
                + Shares.bytesOf(source.name())
                + Shares.bytesOf(source.location())
                + (source.move() == null ? 0 : Shares.bytesOf(source.move().to()))
                + 2 * PackedList.of(Field.PACKING, source.mapping()).bytes()
                + 2 * source.marks().bytes()
                + bytesOf(source.newFields())
                + LANE_BYTES * lanesOf(source);
    }

    private static long bytesOf(@Nullable NewFields setting) {
        return setting == null
                ? 0
                : ITEM_BYTES * (1L + setting.dropped().size())
                        + setting.known().stream()
                                .mapToLong(TableCharges::itemWith)
                                .sum();
    }

    private static long workingStateOf(Source source) {
        if (source.bounds() instanceof FileBounds files) {
            return ITEM_BYTES * (files.manifests().size() + files.edits().dead().size())
                    + 2 * files.edits().lengthOfPaths()
                    + 2 * ManifestList.lengthOfPaths(files.manifests())
                    + (files.snapshot() == null
                            ? 0
                            : Shares.bytesOf(files.snapshot().metadata()));
        }
        String identity = source.lanes().identity();
        return identity == null ? 0 : Shares.bytesOf(identity);
    }

    private static long bytesOf(Marks marks) {
        return ITEM_BYTES * marks.byFirstColumn().size() + MARKED_LANE_BYTES * marks.positions();
    }

    private static long bytesOf(Progress progress) {
        return FINISH_BYTES * progress.finishes().latest().size()
                + progress.notes().entrySet().stream()
                        .mapToLong(note -> itemWith(note.getKey())
                                + Shares.bytesOf(note.getValue().text()))
                        .sum();
    }

    private static long itemWith(String text) {
        return ITEM_BYTES + Shares.bytesOf(text);
    }

    /** Gives by how much a charge grows. A part that is the same instance is not read, since its charge would cancel out. */
    @SuppressWarnings("ReferenceEquality")
    private record Change(
            @Nullable TableState before, @Nullable TableState after) {
        <P> long in(Function<TableState, P> part, ToLongFunction<P> charge) {
            P was = before == null ? null : part.apply(before);
            P is = after == null ? null : part.apply(after);
            return was == is
                    ? 0
                    : (is == null ? 0 : charge.applyAsLong(is)) - (was == null ? 0 : charge.applyAsLong(was));
        }

        long inSources(BiPredicate<Source, Source> surelyEqual, ToLongFunction<Source> charge) {
            List<Source> were = before == null ? List.of() : before.table().sources();
            List<Source> are = after == null ? List.of() : after.table().sources();
            long growth = 0;
            for (int i = 0; i < Math.max(were.size(), are.size()); i++) {
                Source was = i < were.size() ? were.get(i) : null;
                Source is = i < are.size() ? are.get(i) : null;
                if (was != is && (was == null || is == null || !surelyEqual.test(was, is))) {
                    growth += (is == null ? 0 : charge.applyAsLong(is)) - (was == null ? 0 : charge.applyAsLong(was));
                }
            }
            return growth;
        }
    }
}
