package io.fedcat.model.table;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Packing;

final class ManifestPacking implements Packing<Manifest> {
    @Override
    public void write(ByteWriter out, Manifest manifest) {
        out.text(manifest.path()).number(manifest.rows()).number(manifest.schemaId());
    }

    @Override
    public Manifest read(ByteReader in) {
        return new Manifest(in.text(), in.number(), in.number());
    }

    @Override
    public void check(ByteReader in) {
        in.skipText();
        in.number();
        in.number();
    }
}
