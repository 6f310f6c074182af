package io.fedcat.model.request;

import io.fedcat.model.change.Change;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.TableName;
import java.util.List;

/**
 * The binary form of a commit, which {@code model/README.md} specifies. Every node reads every commit, so the changes
 * that come by the thousand have a form of their own. The others are their JSON.
 */
public final class CommitCodec {
    private static final int JSON = 0;
    private static final int PUBLISH = 1;
    private static final int HAND_OFF = 2;
    private static final int FOLD = 3;
    private static final int IDENTIFIED_PUBLISH = 4;
    private static final int SKIPPING_HAND_OFF = 5;

    private static final int NOWHERE = 0;
    private static final int TO_FILES = 1;
    private static final int TO_ROWS = 2;

    private CommitCodec() {}

    public static ByteWriter write(ByteWriter out, Commit commit) {
        return out.text(commit.author()).list(commit.changes(), CommitCodec::writeChange);
    }

    public static Commit read(ByteReader in) {
        return new Commit(in.strictText(), in.list(CommitCodec::readChange));
    }

    private static void writeChange(ByteWriter out, Change change) {
        if (change instanceof Publish publish) {
            String identity = publish.identity();
            TableName.write(out.number(identity == null ? PUBLISH : IDENTIFIED_PUBLISH), publish.table())
                    .text(publish.source())
                    .number(publish.token())
                    .number(publish.schemaId())
                    .list(publish.ranges(), CommitCodec::writeRange);
            if (identity != null) {
                out.text(identity);
            }
        } else if (change instanceof HandOff handOff) {
            TableName.write(out.number(handOff.skipped() == 0 ? HAND_OFF : SKIPPING_HAND_OFF), handOff.table())
                    .text(handOff.source())
                    .number(handOff.token())
                    .number(handOff.schemaId())
                    .list(handOff.ranges(), CommitCodec::writeRange);
            writeDestination(out, handOff.into());
            if (handOff.skipped() != 0) {
                out.number(handOff.skipped());
            }
        } else if (change instanceof Fold fold) {
            TableName.write(out.number(FOLD), fold.table())
                    .text(fold.source())
                    .number(fold.token())
                    .number(fold.schemaId())
                    .flag(fold.base() != null);
            if (fold.base() != null) {
                out.number(fold.base());
            }
            out.list(fold.manifests(), ByteWriter::text)
                    .number(fold.snapshotId())
                    .text(fold.metadata());
        } else {
            out.number(JSON).bytes(Json.write(change));
        }
    }

    private static Change readChange(ByteReader in) {
        int form = in.upTo(SKIPPING_HAND_OFF);
        if (form == JSON) {
            return Json.read(in.bytes(), Change.class);
        }
        TableName table = TableName.read(in);
        String source = in.strictText();
        long token = in.number();
        long schemaId = in.number();
        return switch (form) {
            case PUBLISH -> new Publish(table, source, token, schemaId, readRanges(in));
            case IDENTIFIED_PUBLISH -> new Publish(table, source, token, schemaId, readRanges(in), in.text());
            case HAND_OFF -> new HandOff(table, source, token, schemaId, readRanges(in), readDestination(in));
            case SKIPPING_HAND_OFF ->
                new HandOff(table, source, token, schemaId, readRanges(in), readDestination(in), in.number());
            default ->
                new Fold(
                        table,
                        source,
                        token,
                        schemaId,
                        in.flag() ? in.number() : null,
                        in.list(ByteReader::strictText),
                        in.number(),
                        in.strictText());
        };
    }

    private static void writeDestination(ByteWriter out, Destination into) {
        if (into instanceof Destination.ToFiles files) {
            out.number(TO_FILES).text(files.source()).text(files.manifest()).number(files.rows());
        } else if (into instanceof Destination.ToRows rows) {
            out.number(TO_ROWS).text(rows.source()).number(rows.token()).list(rows.ranges(), CommitCodec::writeRange);
        } else {
            out.number(NOWHERE);
        }
    }

    private static Destination readDestination(ByteReader in) {
        return switch (in.upTo(TO_ROWS)) {
            case TO_FILES -> new Destination.ToFiles(in.strictText(), in.strictText(), in.number());
            case TO_ROWS -> new Destination.ToRows(in.strictText(), in.number(), readRanges(in));
            default -> new Destination.Nowhere();
        };
    }

    private static void writeRange(ByteWriter out, LaneRange range) {
        out.number(range.lane())
                .number(range.from())
                .signed(range.to() - range.from())
                .number(range.revision());
    }

    private static List<LaneRange> readRanges(ByteReader in) {
        return in.list(range -> {
            int lane = range.upTo(Integer.MAX_VALUE);
            long from = range.number();
            return new LaneRange(lane, from, from + range.signed(), range.number());
        });
    }
}
