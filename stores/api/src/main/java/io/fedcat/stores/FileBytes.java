package io.fedcat.stores;

import java.util.Map;

/**
 * The bytes of one data file, wherever it is, for an engine's own reader of Parquet. They are checked as they are read,
 * unless the file was attached and so has no checksums. One thread at a time may use it.
 */
public interface FileBytes extends AutoCloseable {
    long length();

    /** By field id, what the engine must do to the values that it decodes. Only an attached file may need any. */
    Map<Integer, Conversion> conversions();

    /**
     * Reads exactly {@code count} bytes.
     *
     * @throws io.fedcat.data.error.MissingDataException if they are gone or damaged
     */
    void read(long position, byte[] into, int offset, int count);

    @Override
    void close();
}
