package io.fedcat.model.codec;

/** The bytes of one kind of item in a table's lists. They are the same on the wire and in a {@link PackedList}. */
public interface Packing<T> {
    void write(ByteWriter out, T item);

    T read(ByteReader in);

    /** Passes over an item without building it. It refuses exactly the bytes that {@link #read} would. */
    void check(ByteReader in);
}
