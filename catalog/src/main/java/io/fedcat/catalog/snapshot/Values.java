package io.fedcat.catalog.snapshot;

import io.fedcat.model.Limits;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.retention.Pin;
import io.fedcat.model.table.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The binary forms of the model's values that occur in several parts of a snapshot. */
public final class Values {
    private Values() {}

    public static void writeClaim(ByteWriter out, Claim claim) {
        TableName.write(out.number(claim.token()), claim.table())
                .text(claim.source())
                .text(claim.kind().name())
                .list(
                        claim.lanes().runs(),
                        (runs, run) -> runs.number(run.first()).number(run.last()))
                .text(claim.holder())
                .number(claim.ttlMs())
                .number(claim.expiresAtMs());
        writePrincipal(out, claim.principal());
    }

    public static Claim readClaim(ByteReader in) {
        return new Claim(
                in.number(),
                TableName.read(in),
                in.commonText(),
                ClaimKind.valueOf(in.commonText()),
                readLanes(in),
                in.commonText(),
                in.number(),
                in.number(),
                readPrincipal(in));
    }

    private static LaneSet readLanes(ByteReader in) {
        List<LaneSet.Run> runs = in.list(run -> new LaneSet.Run(readLane(run), readLane(run)));
        return runs.size() == 1 && runs.get(0).first() == 0
                ? LaneSet.first(runs.get(0).last() + 1)
                : new LaneSet(runs);
    }

    public static void writePin(ByteWriter out, Pin pin) {
        out.text(pin.name()).number(pin.version()).text(pin.holder()).number(pin.expiresAtMs());
        writePrincipal(out, pin.principal()).number(pin.token());
    }

    public static Pin readPin(ByteReader in) {
        return new Pin(in.text(), in.number(), in.text(), in.number(), readPrincipal(in), in.number());
    }

    public static ByteWriter writePrincipal(ByteWriter out, @Nullable String principal) {
        return out.text(principal == null ? "" : principal);
    }

    public static @Nullable String readPrincipal(ByteReader in) {
        String principal = in.commonText();
        return principal.isEmpty() ? null : principal;
    }

    public static int readLane(ByteReader in) {
        return in.upTo(Limits.LANES_PER_SOURCE - 1);
    }
}
