package io.fedcat.harness.queries.company;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.fedcat.harness.queries.rig.SlowS3;
import io.fedcat.model.table.TimeSpan;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A company's tables, and what happens to them, as {@code workloads/COMPANY.md} specifies. Each field has its default here. */
final class Workload {
    /** A broker needs a descriptor for each, and a usual limit is 20,000. */
    private static final int PARTITIONS_FOR_A_BROKER = 16_000;

    private static final int DAY_S = 86_400;

    enum Format {
        json,
        avro,
        protobuf
    }

    enum Service {
        sql,
        front
    }

    enum Mishap {
        kill_pool,
        freeze_pool,
        kill_broker,
        delete_topic,
        flood_of_bad_records
    }

    static final class Group {
        String name = "";
        int count = 1;
        double eventsPerS;
        double zipf;
        double mostPerS;
        double leastPerS;
        int firstEvents;
        int wakesAtS = -1;
        int heatMovesEveryS;
        int partitions = 1;
        List<Format> formats = List.of(Format.json);
        int extraColumns;
        int keys;
        double setAsideShare;
        double badShare;
        double rowStoreShare;
        String leave = "";
        String every = "";
        int polledEveryS;
        Service polledBy = Service.sql;

        /** The events a second of its tables, from the busiest down. */
        double[] rates() {
            if (mostPerS > 0) {
                return IntStream.range(0, count)
                        .mapToDouble(rank -> mostPerS * Math.pow(leastPerS / mostPerS, rank / Math.max(1.0, count - 1)))
                        .toArray();
            }
            double[] weights = IntStream.rangeClosed(1, count)
                    .mapToDouble(rank -> Math.pow(rank, -zipf))
                    .toArray();
            double all = Arrays.stream(weights).sum();
            return Arrays.stream(weights)
                    .map(weight -> weight / all * eventsPerS)
                    .toArray();
        }

        boolean isIdle() {
            return eventsPerS == 0 && mostPerS == 0;
        }

        private void check() {
            require(name.matches("[a-z][a-z0-9_]{0,30}"), "a group's name of small letters, digits and _", name);
            within("count", count, 1, 1_000_000);
            within("events_per_s", eventsPerS, 0, 10_000_000);
            within("zipf", zipf, 0, 4);
            within("most_per_s", mostPerS, 0, 1_000_000);
            within("least_per_s", leastPerS, mostPerS > 0 ? 1e-9 : 0, mostPerS);
            require(eventsPerS == 0 || mostPerS == 0, "events_per_s or most_per_s", "both");
            within("first_events", firstEvents, 0, 1_000_000);
            within("wakes_at_s", wakesAtS, -1, DAY_S);
            within("heat_moves_every_s", heatMovesEveryS, 0, DAY_S);
            within("partitions", partitions, 1, Topic.MOST_LANES);
            require(!formats.isEmpty(), "some formats", "none");
            within("extra_columns", extraColumns, 0, 1000);
            within("keys", keys, 0, 10_000_000);
            within("set_aside_share", setAsideShare, 0, 1);
            within("bad_share", badShare, 0, 0.99);
            within("row_store_share", rowStoreShare, 0, 1);
            require(keys == 0 || rowStoreShare == 0, "no row store for keyed tables", "a row_store_share");
            Stream.of(leave, every).filter(span -> !span.isEmpty()).forEach(TimeSpan::parse);
            within("polled_every_s", polledEveryS, 0, DAY_S);
        }
    }

    static final class Burst {
        String group = "";
        int atS;
        int seconds = 10;
        double factor = 2;
    }

    static final class Fault {
        Mishap kind = Mishap.kill_pool;
        int atS;
        int seconds;

        boolean strikesAPool() {
            return kind == Mishap.kill_pool || kind == Mishap.freeze_pool;
        }
    }

    /** Those that depend on the load's size. With 0 there is none. */
    static final class Targets {
        double poolCores;
        double allCores;
        double allGib;
    }

    String name = "";
    long seed = ThreadLocalRandom.current().nextInt(1_000_000);
    int warmUpSeconds = 30;
    int seconds = 120;
    int patienceSeconds = 120;
    int sweepSeconds = 120;
    int pools = 1;
    int brokers = 1;
    int replicas = 1;
    int nodes = 3;
    String nodeHeap = "1g";
    int retentionSeconds = 60;
    boolean s3Delays = true;
    boolean s3Tail;
    int policySpeedUp = 1;
    double probesPerS = 5;
    double schemaChangesPerS;
    List<Group> groups = List.of();
    List<Burst> bursts = List.of();
    List<Fault> faults = List.of();
    Targets targets = new Targets();

    private volatile int limitSeconds = Integer.MAX_VALUE;

    static Workload parse(byte[] json) throws IOException {
        Workload workload = JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .visibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.NON_PRIVATE)
                .defaultSetterInfo(JsonSetter.Value.forValueNulls(Nulls.FAIL, Nulls.FAIL))
                .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
                .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
                .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
                .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
                .build()
                .readValue(json, Workload.class);
        workload.check();
        return workload;
    }

    Duration patience() {
        return allowed(patienceSeconds);
    }

    /** From now on no wait and no step of the run takes longer than this. */
    void cutShort(int mostSeconds) {
        limitSeconds = mostSeconds;
    }

    Duration allowed(int plannedSeconds) {
        return Duration.ofSeconds(Math.min(plannedSeconds, limitSeconds));
    }

    SlowS3.Delays delays() {
        return SlowS3.Delays.of(s3Delays, s3Tail);
    }

    /** How many times its usual rate a group has, so many milliseconds into the measurement. */
    double pace(Group group, long ms) {
        if (group.wakesAtS >= 0 && ms < group.wakesAtS * 1000L) {
            return 0;
        }
        return bursts.stream()
                .filter(burst -> burst.group.isEmpty() || burst.group.equals(group.name))
                .filter(burst -> ms >= burst.atS * 1000L && ms < (burst.atS + burst.seconds) * 1000L)
                .mapToDouble(burst -> burst.factor)
                .reduce(1, (a, b) -> a * b);
    }

    private void check() {
        within("warm_up_seconds", warmUpSeconds, 0, DAY_S);
        within("seconds", seconds, 1, DAY_S);
        within("patience_seconds", patienceSeconds, 1, DAY_S);
        within("sweep_seconds", sweepSeconds, 1, DAY_S);
        within("pools", pools, 1, 64);
        within("brokers", brokers, 1, 64);
        within("replicas", replicas, 1, brokers);
        within("nodes", nodes, 1, 7);
        within("retention_seconds", retentionSeconds, 5, DAY_S);
        within("policy_speed_up", policySpeedUp, 1, 3600);
        within("probes_per_s", probesPerS, 0, 1000);
        within("schema_changes_per_s", schemaChangesPerS, 0, 1000);
        require(!groups.isEmpty(), "some groups", "none");
        groups.forEach(Group::check);
        List<String> names = groups.stream().map(group -> group.name).toList();
        require(Set.copyOf(names).size() == names.size(), "groups with different names", names);
        long partitions = replicas
                * groups.stream()
                        .mapToLong(group -> (long) group.count * group.partitions)
                        .sum();
        require(
                partitions <= (long) brokers * PARTITIONS_FOR_A_BROKER,
                "a broker for every %s partitions".formatted(PARTITIONS_FOR_A_BROKER),
                "%s for %s".formatted(brokers, partitions));
        for (Burst burst : bursts) {
            require(burst.group.isEmpty() || names.contains(burst.group), "a burst of one of " + names, burst.group);
            within("a burst's at_s", burst.atS, 0, seconds - 1);
            within("a burst's seconds", burst.seconds, 1, DAY_S);
            within("factor", burst.factor, 0, 1000);
        }
        faults.forEach(this::check);
    }

    private void check(Fault fault) {
        within("a fault's at_s", fault.atS, 1, seconds - 1);
        within("a fault's seconds", fault.seconds, 0, seconds - fault.atS);
        require(
                fault.kind != Mishap.kill_broker || brokers >= 3,
                "three brokers for kill_broker, since they are also the controllers",
                brokers);
        require(
                fault.kind != Mishap.flood_of_bad_records
                        || groups.stream().anyMatch(group -> !group.isIdle() && group.setAsideShare > 0),
                "a live group with a set_aside_share for flood_of_bad_records",
                "none");
    }

    private static void within(String key, double value, double least, double most) {
        require(
                value >= least && value <= most,
                "%s from %s to %s".formatted(key, plain(least), plain(most)),
                plain(value));
    }

    private static String plain(double number) {
        return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }

    private static void require(boolean holds, String expected, Object found) {
        if (!holds) {
            throw new IllegalArgumentException("expected %s; found %s".formatted(expected, found));
        }
    }
}
