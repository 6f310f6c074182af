package io.fedcat.model.schema;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Packing;
import io.fedcat.model.error.ErrorCode;
import java.util.List;
import java.util.stream.Stream;

final class ColumnPacking implements Packing<Column> {
    private static final List<ColumnType.Kind> KINDS = List.of(ColumnType.Kind.values());

    @Override
    public void write(ByteWriter out, Column column) {
        ColumnType type = column.type();
        out.number(column.id()).text(column.name()).number(KINDS.indexOf(type.kind()));
        if (type.kind() == ColumnType.Kind.DECIMAL) {
            out.number(type.precision()).number(type.scale());
        } else if (type.kind() == ColumnType.Kind.NESTED) {
            out.text(type.toString());
            column.innerIds().forEach(out::number);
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

    private static ColumnType readType(ByteReader in) {
        ColumnType.Kind kind = in.oneOf(KINDS);
        if (kind == ColumnType.Kind.NESTED) {
            if (!(ColumnType.parse(in.text()) instanceof NestedType type)) {
                throw ErrorCode.MALFORMED.exception("expected a nested type; found a scalar");
            }
            return type.withIds(
                    Stream.generate(() -> in.upTo(Integer.MAX_VALUE)).iterator());
        }
        return kind == ColumnType.Kind.DECIMAL
                ? ColumnType.decimal(in.upTo(Integer.MAX_VALUE), in.upTo(Integer.MAX_VALUE))
                : ColumnType.of(kind);
    }
}
