package io.fedcat.data.row;

/** The first 128 bits of the SHA-256 of a row's key columns. No producer can find two keys that share them. */
public record Key(long high, long low) {
    /** Another key for each number, from which a {@code Mark} is derived. Files hold the result, so it must never change. */
    public Key with(long number) {
        return new Key(high, low ^ number);
    }
}
