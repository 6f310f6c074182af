package io.fedcat.model.schema;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Packing;
import java.util.List;

final class ColumnPacking implements Packing<Column> {
    private static final List<ColumnType.Kind> KINDS = List.of(ColumnType.Kind.values());

    @Override
    public void write(ByteWriter out, Column column) {
        ScalarType type = column.type();
        out.number(column.id()).text(column.name()).number(KINDS.indexOf(type.kind()));
        if (type.kind() == ColumnType.Kind.DECIMAL) {
            out.number(type.precision()).number(type.scale());
        }
        out.flag(column.key());
    }

    @Override
    public Column read(ByteReader in) {
        return new Column(in.upTo(Integer.MAX_VALUE), in.text(), readType(in), in.flag());
    }

    @Override
    public void check(ByteReader in) {
        in.upTo(Integer.MAX_VALUE);
        in.skipText();
        readType(in);
        in.flag();
    }

    private static ScalarType readType(ByteReader in) {
        ColumnType.Kind kind = in.oneOf(KINDS);
        return kind == ColumnType.Kind.DECIMAL
                ? ColumnType.decimal(in.upTo(Integer.MAX_VALUE), in.upTo(Integer.MAX_VALUE))
                : ColumnType.of(kind);
    }
}
