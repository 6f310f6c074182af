package io.fedcat.catalog;

import io.fedcat.catalog.snapshot.PartWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The files of a node's newest snapshot. */
final class PartsInMemory implements PartWriter.Sink {
    final Map<String, byte[]> files = new HashMap<>();
    SnapshotLayout layout = SnapshotLayout.NONE;
    byte[] main = {};

    /** @return how many bytes it wrote */
    long write(Catalog catalog) throws IOException {
        Set<String> before = Set.copyOf(files.keySet());
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        layout = layout.write(catalog, out, this);
        main = out.toByteArray();
        files.keySet().retainAll(layout.partNames());
        return main.length
                + files.entrySet().stream()
                        .filter(file -> !before.contains(file.getKey()))
                        .mapToLong(file -> file.getValue().length)
                        .sum();
    }

    SnapshotLayout.Loaded read() throws IOException {
        return SnapshotLayout.read(
                new ByteArrayInputStream(main),
                name -> {
                    byte[] bytes = files.get(name);
                    if (bytes == null) {
                        throw new FileNotFoundException(name);
                    }
                    return new ByteArrayInputStream(bytes);
                },
                tasks -> tasks.parallelStream().forEach(Runnable::run));
    }

    @Override
    public boolean has(String name) {
        return files.containsKey(name);
    }

    @Override
    public OutputStream create(String name) {
        return new ByteArrayOutputStream() {
            @Override
            public void close() {
                files.put(name, toByteArray());
            }
        };
    }
}
