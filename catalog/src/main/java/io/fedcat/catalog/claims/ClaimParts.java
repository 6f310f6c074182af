package io.fedcat.catalog.claims;

import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.catalog.snapshot.Part;
import io.fedcat.catalog.snapshot.PartReader;
import io.fedcat.catalog.snapshot.PartWriter;
import io.fedcat.catalog.snapshot.Values;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.codec.ByteReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The parts that hold the claims that were live at one time. Most claims last and are only renewed, so the main files of later
 * snapshots have just the token and the expiry of each that still lives, and the newer claims whole.
 */
public final class ClaimParts {
    public static final ClaimParts NONE = new ClaimParts(List.of(), 0, 0, 0);

    private static final int CLAIMS_IN_PART = 1 << 18;

    /** Fewer than this are not worth a file. */
    private static final int LEAST_CLAIMS = 1000;

    private final List<Part> parts;
    private final long lastToken;
    private final long count;
    private final long writtenAtMs;

    private ClaimParts(List<Part> parts, long lastToken, long count, long writtenAtMs) {
        this.parts = parts;
        this.lastToken = lastToken;
        this.count = count;
        this.writtenAtMs = writtenAtMs;
    }

    public List<Part> parts() {
        return parts;
    }

    /** @return what the snapshot after this one may share */
    public ClaimParts write(Claims claims, long clockMs, PartWriter files, FrameWriter out) throws IOException {
        ClaimParts shared =
                parts.stream().allMatch(files::canShare) && clockMs - writtenAtMs < Part.LONGEST_LIFE_MS ? this : NONE;
        long kept = shared.keptOf(claims);
        long newerOrEnded = (claims.size() - kept) + (shared.count - kept);
        if (newerOrEnded >= Math.max(LEAST_CLAIMS, kept / 8)) {
            List<Claim> all = claims.all();
            List<Part> written = new ArrayList<>();
            for (int first = 0; first < all.size(); first += CLAIMS_IN_PART) {
                written.add(files.write(
                        "claims",
                        all.subList(first, Math.min(all.size(), first + CLAIMS_IN_PART)),
                        Values::writeClaim));
            }
            shared = new ClaimParts(written, claims.lastToken(), all.size(), clockMs);
        }
        shared.writeMain(claims, clockMs, out);
        return shared;
    }

    private long keptOf(Claims claims) throws IOException {
        long[] kept = {0};
        claims.forEachExpiry((token, expiresAtMs) -> kept[0] += token <= lastToken ? 1 : 0);
        return kept[0];
    }

    private void writeMain(Claims claims, long clockMs, FrameWriter out) throws IOException {
        out.item()
                .number(claims.lastToken())
                .number(lastToken)
                .number(writtenAtMs)
                .list(parts, (item, part) -> part.write(item));
        List<Claim> newer = new ArrayList<>();
        claims.forEachExpiry((token, expiresAtMs) -> {
            if (token > lastToken) {
                newer.add(claims.live(token));
            } else {
                out.item().number(lastToken - token + 1).number(expiresAtMs - clockMs);
            }
        });
        out.item().number(0);
        out.items(newer, Values::writeClaim);
    }

    public record Loaded(Claims claims, ClaimParts parts) {}

    /** The parts and the main file have the claims in one order, that of {@link Claims#all}. */
    public static Loaded read(FrameReader in, long clockMs, PartReader files) throws IOException {
        ByteReader head = in.item();
        long newestToken = head.number();
        long lastToken = head.number();
        long writtenAtMs = head.number();
        List<Part> parts = head.list(Part::read);
        List<Claim> stored = files.read(parts, Values::readClaim).stream()
                .flatMap(List::stream)
                .toList();
        List<Claim> live = new ArrayList<>(stored.size());
        int next = 0;
        ByteReader item = in.item();
        for (long back = item.number(); back != 0; back = item.number()) {
            while (next < stored.size() && stored.get(next).token() != lastToken - back + 1) {
                next++;
            }
            BrokenInvariant.unless(next < stored.size(), "a claim that its part has", "the snapshot");
            live.add(Claims.expiringAt(stored.get(next++), clockMs + item.number()));
            item = in.item();
        }
        live.addAll(in.items(Values::readClaim));
        return new Loaded(
                Claims.of(live, newestToken, files.runner()),
                new ClaimParts(parts, lastToken, stored.size(), writtenAtMs));
    }
}
