package io.fedcat.harness.bench.workload;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.fedcat.model.codec.Omittable;
import java.util.List;

/** A workload with every default filled in. */
public record Workload(
        String name,
        long seed,
        double warmupS,
        double durationS,
        List<Group> tables,
        Skew skew,
        Readers readers,
        Correctors correctors,
        SchemaChanges schemaChanges,
        List<Fault> faults) {
    private static final int MAX_TABLES = 1_000_000;

    public Workload {
        Range.notNegative("seed", (double) seed);
        Range.notNegative("warmup_s", warmupS);
        Range.notNegative("duration_s", durationS);
        tables = List.copyOf(tables);
        faults = List.copyOf(faults);
        Range.between("tables in all", tables.stream().mapToDouble(Group::count).sum(), 1, MAX_TABLES);
        Range.require(tables.stream().anyMatch(group -> group.weight() > 0), "a group with a weight above 0");
    }

    public Workload withWindow(double newWarmupS, double newDurationS) {
        return new Workload(
                name, seed, newWarmupS, newDurationS, tables, skew, readers, correctors, schemaChanges, faults);
    }

    /** With columns added as for producers that take their keys from the mapping. */
    public Workload withUniqueFields() {
        SchemaChanges unique = new SchemaChanges(schemaChanges.perS(), schemaChanges.ops(), true);
        return new Workload(name, seed, warmupS, durationS, tables, skew, readers, correctors, unique, faults);
    }

    /** How unevenly the tables of each group are picked. */
    public record Skew(double zipf, double reshuffleEveryS) {
        public Skew {
            Range.notNegative("zipf", zipf);
            Range.notNegative("reshuffle_every_s", reshuffleEveryS);
        }
    }

    /** Corrections, over all tables. */
    public record Correctors(double perS, double overlapMovesFraction) {
        public Correctors {
            Range.notNegative("per_s", perS);
            Range.fraction("overlap_moves_fraction", overlapMovesFraction);
        }
    }

    /** Schema changes, over all tables. */
    public record SchemaChanges(
            double perS, List<Op> ops, @Omittable boolean uniqueFields) {
        public enum Op {
            @JsonProperty("add")
            ADD,
            @JsonProperty("rename")
            RENAME,
            @JsonProperty("drop")
            DROP,
            @JsonProperty("readd")
            READD
        }

        public SchemaChanges {
            Range.notNegative("per_s", perS);
            Range.require(perS == 0 || !ops.isEmpty(), "at least one entry in ops");
            ops = List.copyOf(ops);
        }
    }
}
