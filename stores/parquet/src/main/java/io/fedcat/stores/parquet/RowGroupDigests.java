package io.fedcat.stores.parquet;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Values;
import io.fedcat.data.util.Sha256;
import io.fedcat.model.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import org.apache.iceberg.io.FileIO;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;

/**
 * Names each row group of a {@link Draft}'s file by all that its decoding depends on: the description and the bytes of each chunk. So two
 * groups of one name have the same rows, and a copy can be recognized without decoding it. A signed file's names come from its tail only.
 */
public final class RowGroupDigests {
    private RowGroupDigests() {}

    /**
     * As {@link ParquetReader#open}, without some row groups. It leaves out none of another writer's file.
     *
     * @param isLeftOut is asked once about each group's name, before this returns
     */
    public static BatchReader rowsBut(FileIO io, DataFile file, List<FileField> fields, Predicate<String> isLeftOut) {
        FileIO checked = SignedFileIO.of(io, file);
        OwnFile own = OwnFile.open(checked, file, fields).orElse(null);
        if (own == null) {
            return ParquetReader.throughDuckDb(checked, file, fields);
        }
        try {
            int leaves = Leaf.of(fields).size();
            List<RowGroup> wanted = own.groups().stream()
                    .filter(group -> !isLeftOut.test(nameOf(own, group, leaves)))
                    .toList();
            return BatchReader.closing(own.rowsOf(wanted), own::close);
        } catch (RuntimeException e) {
            own.close();
            throw e;
        }
    }

    private static String nameOf(OwnFile file, RowGroup group, int leaves) {
        ByteWriter out = new ByteWriter().number(group.getNum_rows());
        for (int leaf = 0; leaf < leaves; leaf++) {
            ColumnMetaData chunk = file.descriptionOf(group, leaf).orElse(null);
            if (chunk == null) {
                out.text("");
                continue;
            }
            long start = ParquetFooter.startOf(chunk);
            // A column's name is no part of its values.
            out.text(EncodedChunk.moved(chunk, -start)
                    .setPath_in_schema(List.of())
                    .toString());
            List<ByteBuffer> signed = file.signedDigestsOf(start, chunk.getTotal_compressed_size());
            out.list(
                    signed.isEmpty() ? digestsOf(file.chunkOf(group, leaf).bytes()) : signed,
                    (same, digest) -> same.bytes(Values.bytes(digest)));
        }
        return HexFormat.of().formatHex(Sha256.of(out.toArray()));
    }

    /** As a {@link Draft} signs them. */
    private static List<ByteBuffer> digestsOf(byte[] chunk) {
        return Checksums.partsOf(0, 0, chunk).stream()
                .map(part -> ByteBuffer.wrap(Sha256.of(chunk, (int) part.start(), part.length())))
                .toList();
    }
}
