package io.fedcat.model.codec;

import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Field;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import java.util.List;

/** The bytes of one kind of item in a table's lists. They are the same on the wire and in a {@link PackedList}. */
public abstract class Packing<T> {
    public static final Packing<Column> COLUMN = new OfColumn();
    public static final Packing<Field> FIELD = new OfField();
    public static final Packing<Manifest> MANIFEST = new OfManifest();

    private Packing() {}

    abstract void write(ByteWriter out, T item);

    abstract T read(ByteReader in);

    /** Passes over an item without building it. It refuses exactly the bytes that {@link #read} would. */
    abstract void check(ByteReader in);

    private static final class OfColumn extends Packing<Column> {
        private static final List<ColumnType.Kind> KINDS = List.of(ColumnType.Kind.values());

        @Override
        void write(ByteWriter out, Column column) {
            ColumnType type = column.type();
            out.number(column.id()).text(column.name()).number(KINDS.indexOf(type.kind()));
            if (type.kind() == ColumnType.Kind.DECIMAL) {
                out.number(type.precision()).number(type.scale());
            }
            out.flag(column.key());
        }

        @Override
        Column read(ByteReader in) {
            return new Column(in.upTo(Integer.MAX_VALUE), in.text(), readType(in), in.flag());
        }

        @Override
        void check(ByteReader in) {
            in.upTo(Integer.MAX_VALUE);
            in.skipText();
            readType(in);
            in.flag();
        }

        private static ColumnType readType(ByteReader in) {
            ColumnType.Kind kind = in.oneOf(KINDS);
            return kind == ColumnType.Kind.DECIMAL
                    ? ColumnType.decimal(in.upTo(Integer.MAX_VALUE), in.upTo(Integer.MAX_VALUE))
                    : ColumnType.of(kind);
        }
    }

    private static final class OfField extends Packing<Field> {
        @Override
        void write(ByteWriter out, Field field) {
            boolean hasFrom = field.from().size() > 0;
            out.number(field.column()).text(field.name()).number(field.since());
            out.flag(field.exposed()).flag(hasFrom);
            if (hasFrom) {
                VectorDelta.write(out, LaneVector.EMPTY, field.from());
            }
        }

        @Override
        Field read(ByteReader in) {
            return new Field(
                    in.upTo(Integer.MAX_VALUE),
                    in.text(),
                    in.number(),
                    in.flag(),
                    in.flag() ? VectorDelta.read(in, LaneVector.EMPTY) : LaneVector.EMPTY);
        }

        @Override
        void check(ByteReader in) {
            in.upTo(Integer.MAX_VALUE);
            in.skipText();
            in.number();
            in.flag();
            if (in.flag()) {
                VectorDelta.check(in);
            }
        }
    }

    private static final class OfManifest extends Packing<Manifest> {
        @Override
        void write(ByteWriter out, Manifest manifest) {
            out.text(manifest.path()).number(manifest.rows()).number(manifest.schemaId());
        }

        @Override
        Manifest read(ByteReader in) {
            return new Manifest(in.text(), in.number(), in.number());
        }

        @Override
        void check(ByteReader in) {
            in.skipText();
            in.number();
            in.number();
        }
    }
}
