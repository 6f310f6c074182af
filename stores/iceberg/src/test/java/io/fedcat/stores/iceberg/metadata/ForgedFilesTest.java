package io.fedcat.stores.iceberg.metadata;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.stores.contract.ChildProcess;
import io.fedcat.stores.iceberg.io.LocalFileIO;
import io.fedcat.stores.parquet.FooterCheck;
import io.fedcat.stores.parquet.bounded.BoundedThrift;
import io.fedcat.stores.parquet.bounded.HeapBudget;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SnapshotParser;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each forged file is small, and would take more than the reader's whole heap. */
class ForgedFilesTest {
    private static final String FITS = "read";
    private static final String TOO_LARGE = "too large";
    private static final String DAMAGED = "damaged";

    private static final int HUGE = 80 << 20;
    private static final LocalFileIO IO = new LocalFileIO();

    private final Path dir;
    private final Map<Path, String> expected = new LinkedHashMap<>();

    ForgedFilesTest(@TempDir Path dir) {
        this.dir = dir;
    }

    /** Reads each file, and prints what came of it. */
    public static void main(String[] paths) {
        for (String path : paths) {
            try {
                read(path);
                System.out.println(FITS);
            } catch (MissingDataException e) {
                System.out.println(DAMAGED);
            } catch (StoreException e) {
                System.out.println(e.toString().contains("a larger heap") ? TOO_LARGE : e);
            } catch (OutOfMemoryError | StackOverflowError e) {
                System.out.println(e);
            }
        }
    }

    private static void read(String path) {
        if (path.endsWith(".many.parquet")) {
            List<FileMetaData> all = new ArrayList<>();
            while (all.size() < 1000) {
                try (InputStream in = Files.newInputStream(Path.of(path))) {
                    all.add(BoundedThrift.readFooter(new BufferedInputStream(in), HUGE, new HeapBudget(path)));
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        } else if (path.endsWith(".parquet")) {
            FooterCheck.fingerprint(IO.newInputFile(path));
        } else if (path.endsWith(".many.avro")) {
            List<DataFile> all = new ArrayList<>();
            while (all.size() < 10_000) {
                all.addAll(Listing.loose(IO, path, 100).wholeFiles());
            }
        } else if (path.endsWith(".list.avro")) {
            String snapshot = "{\"snapshot-id\":1,\"timestamp-ms\":0,\"manifest-list\":\"%s\"}".formatted(path);
            Listing.of(IO, SnapshotParser.fromJson(snapshot), id -> PartitionSpec.unpartitioned());
        } else {
            Listing listing = Listing.loose(IO, path, 1);
            listing.schema();
            listing.bareFiles(DataFile::copyWithoutStats);
        }
    }

    @Test
    void aForgedManifestOrListIsRefusedAndASoundOneIsRead() throws IOException {
        for (String codec : List.of("null", "deflate", "snappy", "zstandard", "bzip2")) {
            expected.put(manifest("sound-" + codec, codec, "a.parquet", 1), FITS);
        }
        for (String codec : List.of("deflate", "snappy", "zstandard")) {
            expected.put(manifest("one-block-" + codec, codec, "a".repeat(HUGE), 1), TOO_LARGE);
        }
        expected.put(manifest("many-entries", "deflate", "a".repeat(1000), 80_000), TOO_LARGE);
        expected.put(Files.copy(dir.resolve("one-block-deflate.avro"), dir.resolve("one-block.list.avro")), TOO_LARGE);
        ByteArrayOutputStream header = new ByteArrayOutputStream();
        Encoder avro = EncoderFactory.get().directBinaryEncoder(header, null);
        avro.writeFixed("Obj\1".getBytes(UTF_8));
        avro.writeLong(1);
        avro.writeString("schema");
        avro.writeLong(HUGE);
        expected.put(Files.write(dir.resolve("long-header.avro"), header.toByteArray()), DAMAGED);

        assertOutcomes();
    }

    @Test
    void aForgedFooterIsRefused() throws IOException {
        expected.put(parquet("sound.parquet", footerOf(1), 0), FITS);
        expected.put(parquet("many-columns.parquet", footerOf(1_500_000), 0), TOO_LARGE);
        expected.put(parquet("long-footer.parquet", footerOf(1), HUGE), TOO_LARGE);
        expected.put(parquet("a.crc32c-%s-00000000.parquet".formatted(HUGE), footerOf(1), 0), DAMAGED);
        expected.put(parquet("b.crc32c-%s-00000000.parquet".formatted(HUGE), footerOf(1), HUGE), TOO_LARGE);
        // The schema is a list of 2^26 structures.
        byte[] longList = {0x29, (byte) 0xfc, (byte) 0x80, (byte) 0x80, (byte) 0x80, 0x20};
        expected.put(parquet("long-list.parquet", longList, 0), DAMAGED);
        // The first field is a list of a list of a list, and so on.
        expected.put(parquet("deep.parquet", "\31".repeat(1 << 20).getBytes(UTF_8), 0), DAMAGED);

        assertOutcomes();
    }

    @Test
    void manifestsThatFillTheHeapOnlyTogetherAreRefused() throws IOException {
        expected.put(manifest("one-of.many", "deflate", "a".repeat(20_000), 100), TOO_LARGE);
        expected.put(manifest("sound", "deflate", "a.parquet", 1), FITS);

        assertOutcomes();
    }

    @Test
    void footersThatFillTheHeapOnlyTogetherAreRefused() throws IOException {
        expected.put(Files.write(dir.resolve("one-of.many.parquet"), footerOf(50_000)), TOO_LARGE);
        expected.put(parquet("alone.parquet", footerOf(50_000), 0), FITS);

        assertOutcomes();
    }

    private void assertOutcomes() throws IOException {
        String[] paths = expected.keySet().stream().map(Path::toString).toArray(String[]::new);
        Map<Path, String> found = new LinkedHashMap<>();
        try (ChildProcess reader =
                new ChildProcess(List.of("env", "JDK_JAVA_OPTIONS=-Xmx64m"), dir, ForgedFilesTest.class, paths)) {
            for (Path path : expected.keySet()) {
                found.put(path, reader.readLine());
            }
        }
        assertThat(found).isEqualTo(expected);
    }

    /** A manifest as Iceberg writes it, but with any codec, and one entry many times. */
    private Path manifest(String name, String codec, String dataFile, int entries) throws IOException {
        Path model = dir.resolve(name + ".model.avro");
        try (ManifestWriter<DataFile> writer =
                ManifestFiles.write(2, PartitionSpec.unpartitioned(), IO.newOutputFile(model.toString()), 1L)) {
            writer.add(DataFiles.builder(PartitionSpec.unpartitioned())
                    .withPath("a.parquet")
                    .withRecordCount(1)
                    .withFileSizeInBytes(1)
                    .build());
        }
        Path path = dir.resolve(name + ".avro");
        try (DataFileReader<GenericRecord> in = new DataFileReader<>(model.toFile(), new GenericDatumReader<>());
                DataFileWriter<GenericRecord> out = new DataFileWriter<>(new GenericDatumWriter<>())) {
            in.getMetaKeys().stream()
                    .filter(key -> !key.startsWith("avro."))
                    .forEach(key -> out.setMeta(key, in.getMeta(key)));
            Schema schema = in.getSchema();
            out.setCodec(CodecFactory.fromString(codec)).create(schema, path.toFile());
            GenericRecord entry = in.next();
            ((GenericRecord) entry.get("data_file")).put("file_path", dataFile);
            for (int i = 0; i < entries; i++) {
                out.append(entry);
            }
        }
        return path;
    }

    private static byte[] footerOf(int columns) throws IOException {
        ByteArrayOutputStream footer = new ByteArrayOutputStream();
        Util.writeFileMetaData(
                new FileMetaData(1, Collections.nCopies(columns, new SchemaElement("a")), 0, new ArrayList<>()),
                footer);
        return footer.toByteArray();
    }

    /** @param padding the length of a hole at the footer's end, which takes no space */
    private Path parquet(String name, byte[] footer, int padding) throws IOException {
        Path path = dir.resolve(name);
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.writeBytes("PAR1");
            file.write(footer);
            file.seek(file.length() + padding);
            file.write(ByteBuffer.allocate(Integer.BYTES)
                    .order(LITTLE_ENDIAN)
                    .putInt(footer.length + padding)
                    .array());
            file.writeBytes("PAR1");
        }
        return path;
    }
}
