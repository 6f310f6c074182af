package io.fedcat.model.table;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Packing;

final class FieldPacking implements Packing<Field> {
    @Override
    public void write(ByteWriter out, Field field) {
        out.number(field.column()).text(field.name()).number(field.since()).flag(field.exposed());
    }

    @Override
    public Field read(ByteReader in) {
        return new Field(in.upTo(Integer.MAX_VALUE), in.text(), in.number(), in.flag());
    }

    @Override
    public void check(ByteReader in) {
        in.upTo(Integer.MAX_VALUE);
        in.skipText();
        in.number();
        in.flag();
    }
}
