package io.fedcat.catalog.tables;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.MemorySum;
import io.fedcat.model.report.ProgressList;
import java.util.List;
import org.pcollections.TreePMap;

/** A table's notes of progress, by their ids. No cut shows them, and history keeps only that they were set. */
public record Progress(TreePMap<String, Entry> notes, Finishes finishes) {
    public static final Progress NONE = new Progress(TreePMap.empty(), Finishes.NONE);

    /** @param setAtMs by the catalog clock */
    public record Entry(long tag, long setAtMs, String text, long checksum) {
        public Entry(long tag, long setAtMs, String text) {
            this(tag, setAtMs, text, MemorySum.add(tag ^ setAtMs, text));
        }

        private Entry intact() {
            MemorySum.require(checksum, MemorySum.add(tag ^ setAtMs, text), "a note of progress");
            return this;
        }
    }

    /** It is 0 if there is no such note. */
    public long tagOf(String id) {
        Entry entry = notes.get(id);
        return entry == null ? 0 : entry.intact().tag();
    }

    public Progress plus(String id, Entry entry) {
        return new Progress(notes.plus(id, entry), finishes);
    }

    public Progress minus(String id) {
        return new Progress(notes.minus(id), finishes);
    }

    /** Without the note of work that has just succeeded. */
    public Progress finished(String id, long clockMs) {
        return new Progress(notes.minus(id), finishes.plus(id, clockMs));
    }

    public List<ProgressList.Entry> report(long clockMs) {
        return notes.entrySet().stream()
                .map(each -> new ProgressList.Entry(
                        each.getKey(),
                        each.getValue().intact().tag(),
                        clockMs - each.getValue().setAtMs(),
                        each.getValue().text()))
                .toList();
    }

    void write(ByteWriter out) {
        finishes.write(out);
        out.number(notes.size());
        notes.forEach((id, entry) -> out.text(id)
                .number(entry.intact().tag())
                .number(entry.setAtMs())
                .text(entry.text()));
    }

    static Progress read(ByteReader in) {
        Progress progress = new Progress(TreePMap.empty(), Finishes.read(in));
        for (long left = in.number(); left > 0; left--) {
            progress = progress.plus(in.text(), new Entry(in.number(), in.number(), in.text()));
        }
        return progress;
    }
}
