package io.fedcat.harness.queries.live;

import io.fedcat.harness.queries.live.EventSchedule.Tally;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;

/**
 * Tallies the events of an Iceberg snapshot on the local disk, with none of fedcat's code. Files never change, so each is read
 * only for the first snapshot that has it. One thread at a time may use it.
 */
final class SnapshotChecker implements AutoCloseable {
    private static final int DELETED = 2;

    private final Connection duckdb;
    private final Map<String, Tally> byPath = new HashMap<>();

    SnapshotChecker() throws SQLException {
        Properties settings = new Properties();
        settings.setProperty("threads", "1");
        settings.setProperty("enable_external_file_cache", "false");
        duckdb = DriverManager.getConnection("jdbc:duckdb:", settings);
    }

    Tally tally(String manifestList) throws IOException, SQLException {
        Tally all = Tally.NONE;
        for (GenericRecord manifest : records(manifestList)) {
            all = all.plus(ofManifest(manifest.get("manifest_path").toString()));
        }
        return all;
    }

    @Override
    public void close() throws SQLException {
        duckdb.close();
    }

    private Tally ofManifest(String path) throws IOException, SQLException {
        Tally all = byPath.get(path);
        if (all == null) {
            all = Tally.NONE;
            for (GenericRecord entry : records(path)) {
                if (!entry.get("status").equals(DELETED)) {
                    all = all.plus(ofFile((GenericRecord) entry.get("data_file")));
                }
            }
            byPath.put(path, all);
        }
        return all;
    }

    private Tally ofFile(GenericRecord file) throws IOException, SQLException {
        String path = file.get("file_path").toString();
        Tally tally = byPath.get(path);
        if (tally == null) {
            try (PreparedStatement query =
                    duckdb.prepareStatement("SELECT count(*), sum(event_id)::BIGINT FROM read_parquet(?)")) {
                query.setString(1, path);
                try (ResultSet result = query.executeQuery()) {
                    result.next();
                    tally = new Tally(result.getLong(1), result.getLong(2));
                }
            }
            if (!file.get("record_count").equals(tally.rows())
                    || !file.get("file_size_in_bytes").equals(Files.size(Path.of(path)))) {
                throw new IOException(
                        "expected %s to have the rows and the size that its manifest gives".formatted(path));
            }
            byPath.put(path, tally);
        }
        return tally;
    }

    private static List<GenericRecord> records(String path) throws IOException {
        List<GenericRecord> records = new ArrayList<>();
        try (InputStream in = Files.newInputStream(Path.of(path));
                DataFileStream<GenericRecord> avro = new DataFileStream<>(in, new GenericDatumReader<>())) {
            avro.forEach(records::add);
        }
        return records;
    }
}
