package io.fedcat.stores.iceberg.upkeep;

import io.fedcat.data.error.StoreException;
import io.fedcat.stores.hold.Board;
import io.fedcat.stores.iceberg.io.Layout;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** A file store's board, with a file for each note. A note whose writer was killed may be cut short, but has its name. */
public record FileBoard(SupportsPrefixOperations io, Layout layout) implements Board {
    private static final int MAX_NOTE_BYTES = 16 << 10;

    @Override
    public Map<String, byte[]> read() {
        Map<String, byte[]> notes = new HashMap<>();
        attempt("read", () -> {
            for (FileInfo file : io.listPrefix(layout.board())) {
                try (InputStream in = io.newInputFile(file.location()).newStream()) {
                    notes.put(Layout.nameOf(file.location()), in.readNBytes(MAX_NOTE_BYTES));
                }
            }
        });
        return notes;
    }

    @Override
    public void post(String name, byte[] note) {
        attempt("write to", () -> {
            try (OutputStream out = io.newOutputFile(layout.newNote(name)).create()) {
                out.write(note);
            }
        });
    }

    @Override
    public void remove(Collection<String> names) {
        attempt("delete from", () -> names.forEach(name -> io.deleteFile(layout.board() + name)));
    }

    private interface Work {
        void run() throws IOException;
    }

    private void attempt(String verb, Work work) {
        try {
            work.run();
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not " + verb + " " + layout.board(), e);
        }
    }
}
