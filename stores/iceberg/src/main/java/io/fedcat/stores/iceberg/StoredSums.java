package io.fedcat.stores.iceberg;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.stores.attach.SumFiles;
import io.fedcat.stores.attach.SumList;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.metadata.MetadataChecksum;
import io.fedcat.stores.iceberg.upkeep.RestoreFence;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HexFormat;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** The files {@code sums/SCHEMA-RANDOM-CRC32C}. They have no token, since whoever attaches a snapshot holds no claim. */
record StoredSums(SupportsPrefixOperations io, Layout layout) implements SumFiles {
    private static final Pattern NAME = Pattern.compile("(\\d{1,18})-\\p{XDigit}{16}-\\p{XDigit}{8}");

    /** Whoever may write to a store must not be able to fill a reader's heap. */
    private static final int MOST_BYTES =
            (int) Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 16);

    @Override
    public String write(long schemaId, SumList list) {
        byte[] bytes = list.bytes();
        String path = layout.newSums(schemaId, endOfName(bytes));
        try (OutputStream out = io.newOutputFile(path).create()) {
            out.write(bytes);
        } catch (IOException | RuntimeException e) {
            throw new StoreException("could not write " + path, e);
        }
        SumList unused = read(Layout.nameOf(path));
        return Layout.nameOf(path);
    }

    @Override
    public SumList read(String name) {
        String path = layout.sums() + name;
        byte[] bytes;
        try (InputStream in = io.newInputFile(path).newStream()) {
            bytes = in.readNBytes(MOST_BYTES);
        } catch (IOException | RuntimeException e) {
            throw MissingDataException.unlessOutOfReach("could not read " + path, e);
        }
        if (bytes.length == MOST_BYTES) {
            throw new StoreException("expected %s to take less than %s MiB; found more. Give the process a larger heap"
                    .formatted(path, MOST_BYTES >> 20));
        }
        if (!name.endsWith(endOfName(bytes))) {
            throw new MissingDataException("expected %s to match its checksum; found it damaged".formatted(path));
        }
        return new SumList(bytes);
    }

    @Override
    public long deleteAllBut(Set<String> names, long schemaId, long asOf) {
        return layout.attempt("collect in", () -> {
            long bytes = 0;
            for (FileInfo file : io.listPrefix(layout.sums())) {
                Matcher name = NAME.matcher(Layout.nameOf(file.location()));
                if (name.matches() && Long.parseLong(name.group(1)) < schemaId && !names.contains(name.group())) {
                    new RestoreFence(io, layout).admit(asOf);
                    io.deleteFile(file.location());
                    bytes += file.size();
                }
            }
            return bytes;
        });
    }

    private static String endOfName(byte[] bytes) {
        return "-" + HexFormat.of().toHexDigits(MetadataChecksum.of(bytes));
    }
}
