package io.fedcat.engines.rest.export;

import io.fedcat.stores.iceberg.IcebergStore;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.OutputFile;

/**
 * The empty manifest of deletes, as one file that all fronts share for as long as a schema lasts. Asking for it costs a twelfth of writing
 * it. It is for an object store only, where a reader never meets half of a file that is being written again.
 */
final class NoDeletes {
    private NoDeletes() {}

    /** @param encoding is applied to the file that Iceberg writes to */
    static ExportedManifest in(IcebergStore store, long schemaId, UnaryOperator<OutputFile> encoding, Uploads uploads)
            throws IOException {
        long length = write("draft.avro", schemaId, encoding, bytes -> bytes.length)
                .manifest()
                .length();
        // Another release, or another encoding, may give it another length.
        String path = store.icebergCache().renumbered(schemaId, "no-deletes-%s.avro".formatted(length));
        return write(path, schemaId, encoding, bytes -> {
            uploads.putIfAbsent(path, bytes);
            return bytes.length;
        });
    }

    private static ExportedManifest write(
            String path, long schemaId, UnaryOperator<OutputFile> encoding, BufferedOutputFile.Receiver receiver)
            throws IOException {
        OutputFile file = new BufferedOutputFile(path, () -> new InMemoryInputFile(path, new byte[0]), receiver);
        return DeleteFiles.writeManifest(encoding.apply(file), schemaId, List.of(), false);
    }
}
