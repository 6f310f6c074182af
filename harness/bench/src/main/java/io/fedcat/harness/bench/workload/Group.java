package io.fedcat.harness.bench.workload;

/** Like tables, with the publishers and movers that each of them has. */
public record Group(
        int count, int namespaces, int partitions, int columns, double weight, Publishers publishers, Movers movers) {
    public Group {
        Range.require(count >= 1, "a count of at least 1; found " + count);
        Range.between("namespaces", namespaces, 1, count);
        Range.between("partitions", partitions, 1, 16_384);
        Range.between("columns", columns, 2, 10_000);
        Range.notNegative("weight", weight);
    }

    /** Whether only corrections and schema changes ever change its tables. */
    public boolean idle() {
        return publishers.everyMs == 0 && movers.perTable == 0;
    }

    /** About how many publishes and hand-offs of logs fall due in a second. */
    public double commitsPerS() {
        double publishes = publishers.everyMs > 0 ? 1000 / publishers.everyMs : 0;
        return count * (publishes + (movers.perTable > 0 ? partitions / movers.everyS : 0));
    }

    public record Publishers(double everyMs) {
        public Publishers {
            Range.notNegative("every_ms", everyMs);
        }
    }

    public record Movers(
            int perTable,
            double everyS,
            boolean aligned,
            double copyMs,
            double crashFraction,
            double stallFraction,
            double stallS,
            double claimTtlS) {
        public Movers {
            Range.notNegative("per_table", perTable);
            Range.require(everyS > 0, "every_s above 0; found " + everyS);
            Range.notNegative("copy_ms", copyMs);
            Range.fraction("crash_fraction", crashFraction);
            Range.fraction("stall_fraction", stallFraction);
            Range.notNegative("stall_s", stallS);
            Range.notNegative("claim_ttl_s", claimTtlS);
        }
    }
}
