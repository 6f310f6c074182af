package io.fedcat.model.table;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Packing;

final class FieldPacking implements Packing<Field> {
    @Override
    public void write(ByteWriter out, Field field) {
        boolean hasFrom = field.from().size() > 0;
        out.number(field.column()).text(field.name()).number(field.since());
        out.flag(field.exposed()).flag(hasFrom);
        if (hasFrom) {
            VectorDelta.write(out, LaneVector.EMPTY, field.from());
        }
    }

    @Override
    public Field read(ByteReader in) {
        return new Field(
                in.upTo(Integer.MAX_VALUE),
                in.text(),
                in.number(),
                in.flag(),
                in.flag() ? VectorDelta.read(in, LaneVector.EMPTY) : LaneVector.EMPTY);
    }

    @Override
    public void check(ByteReader in) {
        in.upTo(Integer.MAX_VALUE);
        in.skipText();
        in.number();
        in.flag();
        if (in.flag()) {
            VectorDelta.check(in);
        }
    }
}
