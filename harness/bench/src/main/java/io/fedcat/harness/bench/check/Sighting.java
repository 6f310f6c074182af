package io.fedcat.harness.bench.check;

/** What a cut showed of a table at a version. It goes to the generator that writes the table. */
public record Sighting(int table, long version, long changedAt, long fingerprint) {
    /** Whether checking this one would also check the other. */
    boolean covers(Sighting other) {
        return fingerprint == other.fingerprint && other.changedAt <= other.version && other.version <= version;
    }
}
