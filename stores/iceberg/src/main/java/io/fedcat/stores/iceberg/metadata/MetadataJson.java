package io.fedcat.stores.iceberg.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.JsonUtil;

/**
 * Reads a table's metadata file, unless it would not fit in memory. Iceberg's parser builds a tree of any size, and whoever may write
 * beside one table could otherwise end a pool or a front that serves all.
 */
final class MetadataJson {
    private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 4;

    /** The text is held as bytes, as a string, and in the tree. */
    private static final int HEAP_PER_BYTE = 4;

    private static final int HEAP_PER_TOKEN = 50;

    /** Larger trees are built one at a time. */
    private static final long SMALL_HEAP_BYTES = MAX_HEAP_BYTES / 64;

    private MetadataJson() {}

    /** The file's text, decompressed if its name says so. */
    static byte[] read(FileIO io, String path) {
        int most = (int) Math.min(1 << 30, MAX_HEAP_BYTES / HEAP_PER_BYTE);
        byte[] json;
        try (InputStream file = io.newInputFile(path).newStream();
                InputStream text = isCompressed(path) ? new GZIPInputStream(file) : file) {
            json = text.readNBytes(most + 1);
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw MissingDataException.unlessOutOfReach("could not read " + path, e);
        }
        if (json.length > most) {
            throw tooLarge(path);
        }
        return json;
    }

    static TableMetadata parse(String path, byte[] json) {
        long heapBytes = (long) json.length * HEAP_PER_BYTE + countTokens(path, json) * HEAP_PER_TOKEN;
        if (heapBytes > MAX_HEAP_BYTES) {
            throw tooLarge(path);
        }
        if (heapBytes <= SMALL_HEAP_BYTES) {
            return build(path, json);
        }
        synchronized (MetadataJson.class) {
            return build(path, json);
        }
    }

    private static TableMetadata build(String path, byte[] json) {
        try {
            return TableMetadataParser.fromJson(path, new String(json, UTF_8));
        } catch (RuntimeException e) {
            throw MissingDataException.unlessOutOfReach("could not read " + path, e);
        }
    }

    private static long countTokens(String path, byte[] json) {
        try (JsonParser parser = JsonUtil.factory().createParser(json)) {
            long tokens = 0;
            while (parser.nextToken() != null) {
                tokens++;
            }
            return tokens;
        } catch (IOException e) {
            throw MissingDataException.unlessOutOfReach("could not read " + path, e);
        }
    }

    private static boolean isCompressed(String path) {
        return path.endsWith(".gz.metadata.json") || path.endsWith(".metadata.json.gz");
    }

    /** It is no {@link MissingDataException}, since callers pass over a file that is gone or half written. */
    private static StoreException tooLarge(String path) {
        return new StoreException(
                ("expected metadata that takes at most %s MiB in memory, a quarter of this process's heap; found more in"
                                + " %s. Have its owner expire old snapshots, or give the process a larger heap")
                        .formatted(MAX_HEAP_BYTES >> 20, path));
    }
}
