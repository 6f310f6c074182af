package io.fedcat.stores.iceberg.upkeep;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Snapshot;
import io.fedcat.stores.dead.MaskFiles;
import io.fedcat.stores.dead.SettledDeaths;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.parquet.bounded.HeapBudget;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.iceberg.io.FileIO;

/** They lie among the metadata, as {@code NAME.masks}: the format's number, a list, and a CRC-32C of both. */
public record IcebergMaskFiles(FileIO io, Layout layout) implements MaskFiles {
    static final String ENDING = ".masks";

    private static final int FORMAT = 1;

    /** Beyond about this much, it is quicker to read the files' origins. */
    private static final long LEAST_ROOM = 1 << 20;

    private static final long ROOM_PER_FILE = 4 << 10;

    @Override
    public void write(SettledDeaths settled) {
        write(settled.snapshot().metadata(), List.of(settled));
    }

    @Override
    public List<SettledDeaths> of(Snapshot snapshot) {
        return read(snapshot.metadata()).stream()
                .filter(settled -> settled.snapshot().equals(snapshot))
                .toList();
    }

    @Override
    public void write(DeadFile file, List<SettledDeaths> settled) {
        write(file.path(), settled);
    }

    @Override
    public List<SettledDeaths> of(DeadFile file) {
        return file.hasMasks() ? read(file.path()) : List.of();
    }

    private void write(String owner, List<SettledDeaths> settled) {
        ByteWriter bytes = new ByteWriter().number(FORMAT).list(settled, (out, one) -> one.write(out));
        long files = settled.stream().mapToLong(one -> one.files().size()).sum();
        if (bytes.size() > LEAST_ROOM + ROOM_PER_FILE * files) {
            return;
        }
        String path = pathOf(owner);
        try {
            if (new Location(path).isLocal()) {
                // A disk replaces no file.
                io.deleteFile(path);
            }
            try (OutputStream out = io.newOutputFile(path).createOrOverwrite()) {
                out.write(bytes.array(), 0, bytes.size());
                out.write(ByteBuffer.allocate(Integer.BYTES)
                        .putInt(checksumOf(bytes.array(), bytes.size()))
                        .array());
            }
        } catch (IOException | RuntimeException e) {
            throw new StoreException("could not write " + path, e);
        }
    }

    private List<SettledDeaths> read(String owner) {
        String path = pathOf(owner);
        try (InputStream stream = io.newInputFile(path).newStream()) {
            byte[] bytes = new HeapBudget(path).readAll(stream);
            int length = bytes.length - Integer.BYTES;
            if (length <= 0 || ByteBuffer.wrap(bytes).getInt(length) != checksumOf(bytes, length)) {
                return List.of();
            }
            ByteReader in = new ByteReader(bytes, 0, length);
            List<SettledDeaths> settled = new ArrayList<>();
            for (long left = in.number() == FORMAT ? in.number() : 0; left > 0; left--) {
                settled.add(SettledDeaths.read(in));
            }
            return settled;
        } catch (IOException | RuntimeException absentOrOutOfReach) {
            // A store that is out of reach also fails the search that follows.
            return List.of();
        }
    }

    private String pathOf(String owner) {
        return layout.metadataDirectory() + Layout.nameOf(owner) + ENDING;
    }

    private static int checksumOf(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
