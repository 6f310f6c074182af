package io.fedcat.workers.load;

import io.fedcat.data.disk.FileRange;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.RowSource;
import io.fedcat.data.row.TextShortcut;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.workers.edit.ColumnValues;
import io.fedcat.workers.input.CsvReading;
import io.fedcat.workers.input.CsvRecords;
import io.fedcat.workers.input.FileFormat;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A CSV file, in pieces of whole records. One that is compressed is a single piece. */
final class CsvPieces implements Pieces {
    private static final int USUAL_COMPRESSION = 5;

    private final Path path;
    private final CsvReading reading;
    private final CsvRecords.Header header;
    private final List<Extent> extents = new ArrayList<>();

    CsvPieces(Path path, CsvReading reading) throws IOException {
        this.path = path;
        this.reading = reading;
        boolean isCompressed = FileFormat.isCompressed(path);
        try (FileChannel file = FileChannel.open(path)) {
            try (InputStream all = FileFormat.decompressed(path, new FileRange(file, 0, file.size()))) {
                this.header = CsvRecords.fromStart(all, reading).header();
            }
            for (long end : isCompressed ? List.of(file.size()) : new CsvCuts(file).ends(header)) {
                extents.add(new Extent(end, (end - startOf(extents.size())) * (isCompressed ? USUAL_COMPRESSION : 1)));
            }
            try (InputStream first = bytesOf(file, 0)) {
                if (extents.size() > 1
                        && CsvRecords.fromStart(first, reading).header().names().isEmpty()) {
                    throw ErrorCode.MALFORMED.exception(
                            "expected the names of the columns in the first line; found only blank lines");
                }
            }
        }
    }

    @Override
    public List<String> names() {
        return header.names();
    }

    @Override
    public List<Extent> extents() {
        return extents;
    }

    @Override
    public RowSource read(int piece, int[] places, List<Column> columns) throws IOException {
        FileChannel file = FileChannel.open(path);
        try {
            InputStream bytes = bytesOf(file, piece);
            CsvRecords records = piece == 0
                    ? CsvRecords.fromStart(bytes, reading)
                    : CsvRecords.afterHeader(
                            bytes, header, reading, () -> new CsvCuts(file).linesBefore(startOf(piece)));
            ColumnType.Kind[] kinds = Arrays.stream(places)
                    .mapToObj(place -> place < 0
                            ? ColumnType.Kind.STRING
                            : columns.get(place).type().kind())
                    .toArray(ColumnType.Kind[]::new);
            return new RowSource() {
                @Override
                public int setNext(Batch.Builder batch) {
                    if (!records.advance()) {
                        return 0;
                    }
                    for (int i = 0; i < places.length; i++) {
                        if (places[i] < 0) {
                            continue;
                        }
                        String text = records.field(i);
                        BatchColumn column = batch.column(places[i]);
                        if (text == null) {
                            column.setNull(batch.row());
                        } else if (!TextShortcut.trySet(text, kinds[i], column, batch.row())) {
                            column.set(batch.row(), fit(text, columns.get(places[i])));
                        }
                    }
                    return 1;
                }

                @Override
                public String place(int rowsBack) {
                    return "line " + records.line();
                }

                @Override
                public void close() throws IOException {
                    try (file) {
                        bytes.close();
                    }
                }
            };
        } catch (IOException | RuntimeException e) {
            file.close();
            throw e;
        }
    }

    private static Object fit(String text, Column column) {
        try {
            return ColumnValues.fit(text, column);
        } catch (CatalogException e) {
            throw new IllegalArgumentException(e.problem().message(), e);
        }
    }

    private long startOf(int piece) {
        return piece == 0 ? 0 : extents.get(piece - 1).end();
    }

    private InputStream bytesOf(FileChannel file, int piece) throws IOException {
        return FileFormat.decompressed(
                path, new FileRange(file, startOf(piece), extents.get(piece).end()));
    }
}
