package io.fedcat.stores.key;

/** The first 128 bits of the SHA-256 of a row's key columns. No producer can find two keys that share them. */
public record Key(long high, long low) {}
