package io.fedcat.stores.parquet.bounded;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.protocol.TField;
import shaded.parquet.org.apache.thrift.protocol.TList;
import shaded.parquet.org.apache.thrift.protocol.TMap;
import shaded.parquet.org.apache.thrift.protocol.TStruct;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** Decodes Parquet's own structures as its library does, but within a {@link HeapBudget}. */
public final class BoundedThrift extends TCompactProtocol {
    private static final int HEAP_PER_OBJECT = 48;
    private static final int HEAP_PER_FIELD = 8;

    /** Thrift skips what it does not know by recursion. */
    private static final int MAX_DEPTH = 64;

    private final HeapBudget budget;
    private int depth;

    private BoundedThrift(InputStream in, long longest, HeapBudget budget) throws TException {
        super(new TIOStreamTransport(in), longest, longest);
        this.budget = budget;
    }

    /** @param available how many bytes the stream has */
    public static FileMetaData readFooter(InputStream in, long available, HeapBudget budget) throws IOException {
        return read(new FileMetaData(), in, available, budget);
    }

    /** @param available how many bytes the stream has */
    public static PageHeader readPageHeader(InputStream in, long available, HeapBudget budget) throws IOException {
        return read(new PageHeader(), in, available, budget);
    }

    private static <T extends TBase<?, ?>> T read(T into, InputStream in, long available, HeapBudget budget)
            throws IOException {
        try {
            // A string is allocated before this class sees its length.
            into.read(new BoundedThrift(in, Math.min(available, budget.left() / 2), budget));
            return into;
        } catch (TException e) {
            throw new IOException("could not decode a " + into.getClass().getSimpleName(), e);
        }
    }

    @Override
    public TStruct readStructBegin() throws TException {
        enter(0);
        return super.readStructBegin();
    }

    @Override
    public void readStructEnd() throws TException {
        depth--;
        super.readStructEnd();
    }

    @Override
    public TField readFieldBegin() throws TException {
        budget.take(HEAP_PER_FIELD);
        return super.readFieldBegin();
    }

    /** Thrift begins a set with this too. */
    @Override
    public TList readListBegin() throws TException {
        TList list = super.readListBegin();
        enter(list.size);
        return list;
    }

    @Override
    public void readListEnd() {
        depth--;
    }

    @Override
    public void readSetEnd() {
        depth--;
    }

    @Override
    public TMap readMapBegin() throws TException {
        TMap map = super.readMapBegin();
        enter(map.size);
        return map;
    }

    @Override
    public void readMapEnd() {
        depth--;
    }

    /** One of a footer's strings is an Iceberg schema, which is parsed in turn. */
    @Override
    public String readString() throws TException {
        String text = super.readString();
        budget.take(HEAP_PER_OBJECT + (long) HeapBudget.HEAP_PER_BYTE_OF_JSON * text.length());
        return text;
    }

    @Override
    public ByteBuffer readBinary() throws TException {
        ByteBuffer bytes = super.readBinary();
        budget.take(HEAP_PER_OBJECT + (long) bytes.remaining());
        return bytes;
    }

    private void enter(long items) throws TException {
        if (++depth > MAX_DEPTH) {
            throw new TException("its structures are nested more than " + MAX_DEPTH + " deep");
        }
        budget.take(HEAP_PER_OBJECT + items * 2 * HEAP_PER_FIELD);
    }
}
