package io.fedcat.stores.parquet.bounded;

import java.io.IOException;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.ResolvingDecoder;
import org.jspecify.annotations.Nullable;

/**
 * Reads one Avro file, and leaves nothing behind. Avro's own readers put each schema in a cache of the process or of the thread, and each
 * file brings a schema of its own.
 */
public class SelfContainedReader<D> extends GenericDatumReader<D> {
    private @Nullable ResolvingDecoder resolver;

    public SelfContainedReader() {
        super(null, null, new GenericData());
    }

    @Override
    @SuppressWarnings("unchecked") // As in Avro's own reader, the caller says what the file holds.
    public D read(@Nullable D reuse, Decoder in) throws IOException {
        Schema schema = getSchema();
        if (resolver == null) {
            resolver = DecoderFactory.get().resolvingDecoder(schema, schema, null);
        }
        resolver.configure(in);
        D value = (D) read(reuse, schema, resolver);
        resolver.drain();
        return value;
    }
}
