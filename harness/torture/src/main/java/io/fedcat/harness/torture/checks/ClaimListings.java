package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.ClaimsRead;
import io.fedcat.harness.torture.history.Event.RetentionRead;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recording;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** What the reads that list a table's live claims say about each claim's life. */
final class ClaimListings {
    /** @param lastToken every token up to this one had been granted */
    private record Listing(Precedence.Moment moment, Call call, List<Long> live, long lastToken) {
        boolean showsEnded(Tenure tenure) {
            long token = tenure.claim().token();
            return !live.contains(token)
                    && (token <= lastToken || tenure.grant().decided() < call.sent());
        }
    }

    private final Map<TableName, NavigableMap<Long, Listing>> byReceipt = new HashMap<>();
    private final List<Listing> listings = new ArrayList<>();
    private final Precedence order;

    ClaimListings(Recording recording, Precedence order, Findings findings) {
        this.order = order;
        recording.all(ClaimsRead.class).forEach(read -> {
            List<Claim> claims = read.list().claims();
            findings.expect(
                    Promise.ENDED_FOR_GOOD,
                    claims.stream()
                            .allMatch(claim -> claim.expiresAtMs() > read.list().clockMs()),
                    () -> "an expired claim is listed in " + read);
            List<Long> live = claims.stream().map(Claim::token).toList();
            add(read.table(), read.call(), live, live.stream().reduce(0L, Math::max));
        });
        recording
                .all(RetentionRead.class)
                .forEach(read -> add(
                        read.table(),
                        read.call(),
                        read.retention().liveTokens(),
                        read.retention().lastToken()));
    }

    void addTo(Map<Long, Tenure> tenures) {
        for (Listing listing : listings) {
            listing.live().stream()
                    .map(tenures::get)
                    .filter(Objects::nonNull)
                    .forEach(tenure -> tenure.liveAt(listing.moment()));
        }
        for (Tenure tenure : tenures.values()) {
            of(tenure.claim().table()).tailMap(tenure.grant().sent()).values().stream()
                    .filter(listing -> listing.showsEnded(tenure))
                    .findFirst()
                    .ifPresent(listing -> tenure.endedAt(listing.moment()));
        }
    }

    private void add(TableName table, Call call, List<Long> live, long lastToken) {
        Precedence.Moment moment =
                order.add("the live tokens " + live + " read by " + call, call.sent(), call.received());
        Listing listing = new Listing(moment, call, live, lastToken);
        listings.add(listing);
        of(table).put(call.received(), listing);
    }

    private NavigableMap<Long, Listing> of(TableName table) {
        return byReceipt.computeIfAbsent(table, key -> new TreeMap<>());
    }
}
