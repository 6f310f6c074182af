package io.fedcat.harness.queries.live;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.table.LaneVector;
import java.time.Instant;
import java.util.List;

/**
 * Says which event is at each position of the log, and when it is due. Any process can therefore check an answer, or tell how old
 * a missing event is, without asking the producers. The busiest lane gets four times the events of the quietest.
 *
 * @param rate events a second, in all lanes together
 */
record EventSchedule(long startMs, int rate) {
    static final int LANES = 256;

    private static final List<String> STATUSES = List.of("booked", "loaded", "departed", "arrived", "cleared");
    private static final List<String> PORTS =
            List.of("Santos", "Busan", "Durban", "Rotterdam", "Singapore", "Oakland", "Valencia");

    /** The count of some events and the sum of their ids, which together show a lost or a doubled event. */
    record Tally(long rows, long sumOfIds) {
        static final Tally NONE = new Tally(0, 0);

        Tally plus(Tally other) {
            return new Tally(rows + other.rows, sumOfIds + other.sumOfIds);
        }
    }

    static long idOf(int lane, long position) {
        return position * LANES + lane;
    }

    /** The first events of a lane. */
    static Tally tally(int lane, long count) {
        return new Tally(count, count * (count - 1) / 2 * LANES + count * lane);
    }

    /** The events below these positions. */
    static Tally tally(LaneVector ends) {
        Tally all = Tally.NONE;
        for (int lane = 0; lane < LANES; lane++) {
            all = all.plus(tally(lane, ends.get(lane)));
        }
        return all;
    }

    long dueAtMs(int lane, long position) {
        return startMs + (long) (position * 1000 / rateOf(lane));
    }

    long countDue(int lane, long nowMs) {
        return (long) (Math.max(0, nowMs - startMs) * rateOf(lane) / 1000);
    }

    byte[] json(int lane, long position) {
        long id = idOf(lane, position);
        long random = (id * 0x9E3779B97F4A7C15L) >>> 20;
        return ("{\"event_id\":" + id
                        + ",\"shipment_id\":" + random % 10_000_000
                        + ",\"event_time\":\"" + Instant.ofEpochMilli(dueAtMs(lane, position))
                        + "\",\"status\":\"" + STATUSES.get((int) ((random >>> 8) % STATUSES.size()))
                        + "\",\"port\":\"" + PORTS.get((int) ((random >>> 16) % PORTS.size()))
                        + "\",\"weight_kg\":" + (random >>> 24) % 30_000 + ".5}")
                .getBytes(UTF_8);
    }

    private double rateOf(int lane) {
        // Multiplying by an odd number permutes the lanes, so that neighbours differ.
        double rank = lane * 37 % LANES / (LANES - 1.0);
        return (0.4 + 1.2 * rank) * rate / LANES;
    }
}
