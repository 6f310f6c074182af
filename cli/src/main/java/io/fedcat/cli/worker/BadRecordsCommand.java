package io.fedcat.cli.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.cli.support.LocationsOption;
import io.fedcat.cli.support.Text;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.RawRecord;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.codec.Json;
import io.fedcat.model.schema.Upsert;
import io.fedcat.recovery.KeptBadRecords;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.bad.BadRecord;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.bad.Sweep;
import io.fedcat.workers.edit.Editor;
import io.fedcat.workers.turn.Turn;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bad-records",
        description = "List the records that a table's logs have set aside, one JSON object a line.")
public final class BadRecordsCommand extends StoreCommand {
    @Option(
            names = "--set-aside",
            description =
                    "Instead, make the logs set bad records aside from now on, and set aside those that stop them now.")
    boolean setAside;

    @Option(
            names = "--move-to",
            paramLabel = "FILE",
            description = "Write the list to this new file, and then erase those records from the file store.")
    @Nullable
    Path moveTo;

    @Mixin
    LocationsOption locations = new LocationsOption();

    @Override
    StoreSettings storeSettings() {
        return locations.storeSettings(clientOptions());
    }

    @Override
    void run(WorkerContext context) throws IOException {
        if (setAside) {
            long found = Sweep.run(context);
            print(
                    Map.of("set_aside", found),
                    "Set %s aside. Publishers will do so with later ones.".formatted(Text.count(found, "bad record")));
            if (now().schema().recordFormat() == Upsert.Format.DEBEZIUM) {
                err().println(
                                "Once the waiting records are published, run this command without --set-aside, and have the source send the listed keys' rows again.");
            }
        }
        if (moveTo != null) {
            move(context, moveTo);
        } else if (!setAside) {
            List<String> unread = new ArrayList<>();
            list(new KeptBadRecords(context), out(), unread);
            requireNone(unread);
        }
    }

    private void move(WorkerContext context, Path file) throws IOException {
        // The catalog grants this claim only to those who may delete rows.
        Turn.await(context, Editor.homeOf(now()).name(), ClaimKind.EDIT, LaneSet.NONE)
                .close();
        KeptBadRecords kept = new KeptBadRecords(context);
        List<String> unread = new ArrayList<>();
        long moved;
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            moved = list(kept, Channels.newWriter(channel, UTF_8), unread);
            channel.force(true);
        }
        kept.discard();
        changed();
        print(Map.of("moved", moved), "Moved %s to %s.".formatted(Text.count(moved, "bad record"), file));
        requireNone(unread);
    }

    private long list(KeptBadRecords kept, Writer out, List<String> unread) throws IOException {
        kept.doubt()
                .ifPresent(why ->
                        err().println("The list may include records that a later publisher took for rows: " + why));
        long count = kept.forEach(
                record -> {
                    try {
                        out.write(lineOf(record));
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                why -> unread.add(String.valueOf(why.getMessage())));
        out.flush();
        return count;
    }

    private static void requireNone(List<String> unread) {
        if (!unread.isEmpty()) {
            throw new StoreException(
                    "%s left out: %s. A publisher that was killed may have left half a file, whose records a later one has too"
                            .formatted(Text.count(unread.size(), "file"), unread.get(0)));
        }
    }

    private static String lineOf(BadRecord record) {
        RawRecord raw = record.raw();
        Map<String, Object> line = new LinkedHashMap<>();
        line.put("source", record.origin().source());
        line.put("lane", record.origin().lane());
        line.put("position", record.origin().position());
        line.put("reason", record.reason());
        if (raw.timestampMs() >= 0) {
            line.put("timestamp", Instant.ofEpochMilli(raw.timestampMs()).toString());
        }
        put(line, "key", raw.key());
        put(line, "value", raw.value());
        if (!raw.headers().isEmpty()) {
            line.put(
                    "headers",
                    raw.headers().stream().map(BadRecordsCommand::objectOf).toList());
        }
        return new String(Json.write(line), UTF_8) + "\n";
    }

    private static Map<String, Object> objectOf(RawRecord.Header header) {
        Map<String, Object> object = new LinkedHashMap<>();
        object.put("name", header.name());
        put(object, "value", header.value());
        return object;
    }

    /** Bytes that no text stands for go under a name of their own. */
    private static void put(Map<String, Object> object, String name, byte @Nullable [] bytes) {
        if (bytes != null) {
            String text = new String(bytes, UTF_8);
            if (Arrays.equals(text.getBytes(UTF_8), bytes)) {
                object.put(name, text);
            } else {
                object.put(name + "_base64", Base64.getEncoder().encodeToString(bytes));
            }
        }
    }
}
