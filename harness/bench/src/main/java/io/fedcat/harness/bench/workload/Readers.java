package io.fedcat.harness.bench.workload;

/** Who asks for cuts, how often, and what they do with them. */
public record Readers(
        int clients, double cutsPerS, double coldFraction, double oneShotFraction, Burst burst, Slow slow, Hold hold) {
    public Readers {
        Range.between("clients", clients, 1, 100_000);
        Range.notNegative("cuts_per_s", cutsPerS);
        Range.fraction("cold_fraction", coldFraction);
        Range.fraction("one_shot_fraction", oneShotFraction);
    }

    public record Burst(double everyS, double forMs, double factor) {
        public static final Burst NONE = new Burst(0, 0, 1);

        public Burst {
            Range.notNegative("every_s", everyS);
            Range.notNegative("for_ms", forMs);
            Range.notNegative("factor", factor);
            Range.require(everyS == 0 || forMs < everyS * 1000, "a burst shorter than its period");
        }
    }

    public record Slow(int clients, double stallS) {
        public Slow {
            Range.notNegative("clients", clients);
            Range.notNegative("stall_s", stallS);
        }
    }

    public record Hold(double fraction, double forS) {
        public Hold {
            Range.fraction("fraction", fraction);
            Range.between("for_s", forS, 0, 600);
        }
    }
}
