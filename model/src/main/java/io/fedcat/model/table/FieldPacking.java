package io.fedcat.model.table;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Packing;

final class FieldPacking implements Packing<Field> {
    private static final int EXPOSED = 1;
    private static final int HAS_FLOAT_MARK = 2;
    private static final int WAS_KEPT = 4;
    private static final int KEPT_FROM_EXPOSED = 8;
    private static final int HAS_START = 16;
    private static final int ALL_FLAGS = HAS_START | EXPOSED | HAS_FLOAT_MARK | WAS_KEPT | KEPT_FROM_EXPOSED;

    @Override
    public void write(ByteWriter out, Field field) {
        boolean marked = field.floatBelow().size() > 0;
        out.number(field.column()).text(field.name()).number(field.since());
        Field.Choice keptFrom = field.keptFrom();
        int kept = keptFrom == null ? 0 : WAS_KEPT | (keptFrom.exposed() ? KEPT_FROM_EXPOSED : 0);
        SourcePosition start = field.start();
        out.number((start == null ? 0 : HAS_START)
                | (field.exposed() ? EXPOSED : 0)
                | (marked ? HAS_FLOAT_MARK : 0)
                | kept);
        if (marked) {
            VectorDelta.write(out, LaneVector.EMPTY, field.floatBelow());
        }
        if (keptFrom != null) {
            out.number(keptFrom.since());
        }
        if (start != null) {
            out.text(requireNonNull(start.path())).number(start.position());
        }
    }

    @Override
    public Field read(ByteReader in) {
        int column = in.upTo(Integer.MAX_VALUE);
        String name = in.text();
        long since = in.number();
        int flags = in.upTo(ALL_FLAGS);
        LaneVector floatBelow =
                (flags & HAS_FLOAT_MARK) == 0 ? LaneVector.EMPTY : VectorDelta.read(in, LaneVector.EMPTY);
        Field.Choice keptFrom =
                (flags & WAS_KEPT) == 0 ? null : new Field.Choice(in.number(), (flags & KEPT_FROM_EXPOSED) != 0);
        SourcePosition start = (flags & HAS_START) == 0 ? null : new SourcePosition(in.text(), in.number());
        return new Field(column, name, since, (flags & EXPOSED) != 0, floatBelow, keptFrom, start);
    }

    @Override
    public void check(ByteReader in) {
        in.upTo(Integer.MAX_VALUE);
        in.skipText();
        in.number();
        int flags = in.upTo(ALL_FLAGS);
        if ((flags & HAS_FLOAT_MARK) != 0) {
            VectorDelta.check(in);
        }
        if ((flags & WAS_KEPT) != 0) {
            in.number();
        }
        if ((flags & HAS_START) != 0) {
            in.skipText();
            in.number();
        }
    }
}
