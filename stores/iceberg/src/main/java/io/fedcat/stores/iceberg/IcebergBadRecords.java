package io.fedcat.stores.iceberg;

import io.fedcat.model.claim.FileToken;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.table.DeadFile;
import io.fedcat.stores.bad.BadRecord;
import io.fedcat.stores.bad.BadRecordFiles;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.iceberg.bounded.HeapBudget;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** Bad records lie in {@code bad-records/tTOKEN-RANDOM-COUNT.gz}. The format's own checksum guards them. No cut names them, so each has a receipt, the empty file {@code metadata/bad-records-NAME}, by which its loss is noticed. */
record IcebergBadRecords(SupportsPrefixOperations io, Layout layout, LongConsumer admit) implements BadRecordFiles {
    private static final String RECEIPT = "bad-records-";
    private static final Pattern COUNT = Pattern.compile("-([0-9]{1,9})\\.gz$");

    @Override
    public String write(long token, int count, byte[] records) {
        return write(token, "", count, records);
    }

    @Override
    public String writeScreened(long token, int count, byte[] records) {
        return write(token, DeadFile.SCREENED, count, records);
    }

    private String write(long token, String kind, int count, byte[] records) {
        admit.accept(token);
        String path = layout.newBadRecords(token, kind + "-" + count + ".gz");
        try (OutputStream file = io.newOutputFile(path).createOrOverwrite();
                OutputStream out = new QuickGzip(file)) {
            out.write(records);
        } catch (IOException | RuntimeException e) {
            throw new StoreException("could not write " + path, e);
        }
        if (!Arrays.equals(bytesOf(path), records)) {
            throw new StoreException("expected %s to hold what was written; found other bytes".formatted(path));
        }
        EmptyFile.create(io, layout.inMetadata(RECEIPT + Layout.nameOf(path)));
        return Layout.nameOf(path);
    }

    @Override
    public List<String> names() {
        return new DataFileCensus(io, layout)
                .namesIn(layout.badRecords()).stream()
                        .filter(COUNT.asPredicate())
                        .sorted()
                        .toList();
    }

    @Override
    public List<String> lost() {
        Set<String> lost = receipts();
        names().forEach(lost::remove);
        if (!lost.isEmpty()) {
            // They may have been deleted between the two listings.
            lost.retainAll(receipts());
        }
        return List.copyOf(lost);
    }

    /** For the files of earlier releases. */
    void addMissingReceipts(LongPredicate hasEnded) {
        Set<String> lacking = new TreeSet<>(names());
        lacking.removeIf(name -> FileToken.of(name).stream().noneMatch(hasEnded));
        if (lacking.isEmpty()) {
            return;
        }
        lacking.removeAll(receipts());
        lacking.forEach(name -> EmptyFile.create(io, layout.inMetadata(RECEIPT + name)));
        if (!lacking.isEmpty()) {
            // Those were deleted meanwhile.
            names().forEach(lacking::remove);
            lacking.forEach(this::delete);
        }
    }

    private Set<String> receipts() {
        return new DataFileCensus(io, layout)
                .namesIn(layout.metadataDirectory()).stream()
                        .filter(name -> name.startsWith(RECEIPT))
                        .map(name -> name.substring(RECEIPT.length()))
                        .collect(Collectors.toCollection(TreeSet::new));
    }

    @Override
    public List<BadRecord> read(String name) {
        int count = Integer.parseInt(
                COUNT.matcher(name).results().findFirst().orElseThrow().group(1));
        ByteReader in = new ByteReader(bytesOf(layout.badRecords() + name));
        return Stream.generate(() -> BadRecord.read(in)).limit(count).toList();
    }

    @Override
    public void delete(String name) {
        try {
            io.deleteFile(layout.metadataDirectory() + RECEIPT + name);
            io.deleteFile(layout.badRecords() + name);
            // A collector may have added one in between.
            io.deleteFile(layout.metadataDirectory() + RECEIPT + name);
        } catch (RuntimeException e) {
            throw new StoreException("could not delete " + layout.badRecords() + name, e);
        }
    }

    private byte[] bytesOf(String path) {
        try (InputStream file = io.newInputFile(path).newStream();
                InputStream in = new GZIPInputStream(file, QuickGzip.BUFFER_BYTES)) {
            return new HeapBudget(path).readAll(in);
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw MissingDataException.unlessDenied("could not read the bad records in " + path, e);
        }
    }

    private static final class QuickGzip extends GZIPOutputStream {
        static final int BUFFER_BYTES = 64 << 10;

        QuickGzip(OutputStream out) throws IOException {
            super(out, BUFFER_BYTES);
            def.setLevel(Deflater.BEST_SPEED);
        }
    }
}
