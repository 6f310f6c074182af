package io.fedcat.stores;

/**
 * The bytes of one data file, wherever it is, for an engine's own reader of Parquet. They are checked as they are read,
 * unless the file was attached and so has no checksums. One thread at a time may use it.
 */
public interface FileBytes extends AutoCloseable {
    long length();

    /**
     * Reads exactly {@code count} bytes.
     *
     * @throws io.fedcat.stores.error.MissingDataException if they are gone or damaged
     */
    void read(long position, byte[] into, int offset, int count);

    @Override
    void close();
}
