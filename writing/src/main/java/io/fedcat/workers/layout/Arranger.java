package io.fedcat.workers.layout;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.data.util.Slices;
import io.fedcat.model.schema.RowLayout;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.NewFiles;
import io.fedcat.workers.turn.Activity;
import io.fedcat.workers.turn.SideBySide;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Compacts the files of a table that has a {@link RowLayout}. Rows keep their origins. */
public final class Arranger {
    private static final int THREAD_COUNT =
            Math.max(2, Math.min(8, Runtime.getRuntime().availableProcessors() / 2));
    private static final SideBySide THREADS = new SideBySide("fedcat-arrange", THREAD_COUNT);

    private final FileStore store;
    private final RowLayout layout;
    private final Projection all;
    private final Projection used;

    public Arranger(FileStore store, Table table, Source source, RowLayout layout) {
        this.store = store;
        this.layout = layout;
        this.all = Projection.all(table, source);
        this.used = Projection.of(
                table,
                source,
                table.schema().columns().stream().filter(layout::uses).toList());
    }

    /** As {@link FileStore#compact}. */
    public Optional<Snapshot> compact(long token, Snapshot base, long targetBytes) {
        ArrangingPlan plan;
        try (Stream<DataFile> files = store.plan(new FileBounds(base, List.of()), used, used, any -> true)) {
            plan = ArrangingPlan.of(files.toList(), layout, used.columns(), targetBytes);
        }
        if (plan.replaced().isEmpty()) {
            return Optional.empty();
        }
        Activity activity = Activity.ofThisThread();
        UnaryOperator<Batch> stepping = batch -> {
            activity.step();
            return batch;
        };
        NewFiles into = store.newFiles(token, all, layout);
        List<String> written = new ArrayList<>(split(plan.toSplit(), into, targetBytes, stepping));
        written.addAll(
                THREADS.map(plan.toMerge().size(), group -> merge(plan.toMerge().get(group), into, stepping)));
        return Optional.of(into.replacing(base, plan.replaced(), written));
    }

    private List<String> split(List<DataFile> files, NewFiles into, long targetBytes, UnaryOperator<Batch> stepping) {
        long stored = Math.max(1, ArrangingPlan.bytesOf(files));
        List<List<DataFile>> shares = Slices.of(files, DataFile::bytes, stored / THREAD_COUNT + 1);
        try (Sorter sorter = new Sorter(layout, all.columns())) {
            THREADS.run(
                    shares.size(),
                    share -> sorter.add(share, rowsOf(shares.get(share)).map(stepping)));
            List<Supplier<BatchReader>> parts =
                    sorter.files(1 + (long) ((double) sorter.bytes() / (double) stored * (double) targetBytes));
            return THREADS.map(
                    parts.size(), part -> into.write(parts.get(part).get().map(stepping)));
        }
    }

    private String merge(List<DataFile> files, NewFiles into, UnaryOperator<Batch> stepping) {
        if (layout.sortBy().isEmpty()) {
            return into.merge(files);
        }
        try (Sorter sorter = new Sorter(layout, all.columns())) {
            sorter.add(0, rowsOf(files).map(stepping));
            return into.write(sorter.all().map(stepping));
        }
    }

    private BatchReader rowsOf(List<DataFile> files) {
        return BatchReader.concat(files, file -> store.batches(file, all));
    }
}
