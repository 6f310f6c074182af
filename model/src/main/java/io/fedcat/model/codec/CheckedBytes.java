package io.fedcat.model.codec;

/** Bytes that are kept for later, with their {@link MemorySum}. Nobody may change them. */
public final class CheckedBytes {
    private final byte[] bytes;
    private final int checksum;

    public CheckedBytes(byte[] bytes) {
        this.bytes = bytes;
        this.checksum = MemorySum.of(bytes);
    }

    public byte[] get() {
        MemorySum.require(checksum, MemorySum.of(bytes), "an encoded table or commit");
        return bytes;
    }
}
