package io.fedcat.stores.parquet;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.Conversion;
import java.util.Optional;
import org.apache.parquet.format.BsonType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.EnumType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.JsonType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.MilliSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * How another writer has stored a field, and whether a column can be read from that. Left to themselves, DuckDB would apply SQL's
 * casts, and Spark and Trino rules of their own.
 *
 * @param meaning from the field's logical type, or else from the converted type that older writers give. Null if it has neither.
 */
record StoredType(SchemaElement element, @Nullable LogicalType meaning) {
    private static final int UUID_BYTES = 16;

    /** What it takes to read a column from the field. */
    enum Fit {
        /** It is stored as Iceberg's specification says, perhaps in a narrower type. */
        AS_IT_IS,
        /** The values are, but the field is annotated otherwise. */
        RELABELLED,
        /** The values are stored otherwise, and DuckDB converts them exactly or fails. */
        CONVERTED,
        /** They are nanoseconds, which DuckDB would round. Iceberg's readers cut them off. */
        NANOS,
        /** Iceberg's readers refuse the pair, or disagree about it. */
        NONE
    }

    static StoredType of(SchemaElement element) {
        return new StoredType(element, element.isSetLogicalType() ? element.getLogicalType() : converted(element));
    }

    Fit fit(ColumnType column) {
        if (!element.isSetType() || element.getRepetition_type() == FieldRepetitionType.REPEATED) {
            return Fit.NONE;
        }
        if (isNull()) {
            return Fit.CONVERTED;
        }
        return switch (column.kind()) {
            case NESTED -> Fit.NONE;
            case BOOLEAN -> isPlain(Type.BOOLEAN) ? Fit.AS_IT_IS : Fit.NONE;
            case INT -> is(Type.INT32) ? asInteger() : Fit.NONE;
            case LONG -> is(Type.INT32) || is(Type.INT64) ? asInteger() : Fit.NONE;
            case FLOAT -> asFloat();
            case DOUBLE -> isPlain(Type.DOUBLE) ? Fit.AS_IT_IS : asFloat();
            case DECIMAL -> asDecimal(column);
            case DATE -> is(Type.INT32) && meaning != null && meaning.isSetDATE() ? Fit.AS_IT_IS : Fit.NONE;
            case TIME -> meaning != null && meaning.isSetTIME() ? inUnit(element.isSetLogicalType()) : Fit.NONE;
            case TIMESTAMP -> asTimestamp(false);
            case TIMESTAMPTZ -> asTimestamp(true);
            case STRING -> asString();
            case UUID -> asUuid();
            case BINARY -> asBinary();
        };
    }

    /** Gives the field the annotation with which every reader takes it for a column of this type. */
    void relabel(FileField field) {
        SchemaElement usual = ParquetTypes.elementOf(field);
        element.setLogicalType(usual.getLogicalType()).setConverted_type(usual.getConverted_type());
    }

    /** For a field that is {@link Fit#CONVERTED} or {@link Fit#NANOS}. Empty if Spark and Trino need none. */
    Optional<Conversion> conversion() {
        if (isUnsigned()) {
            return Optional.of(is(Type.INT32) ? Conversion.UNSIGNED_32 : Conversion.UNSIGNED_64);
        }
        if (is(Type.INT96) || isHalfFloat()) {
            return Optional.of(is(Type.INT96) ? Conversion.INT96 : Conversion.HALF_FLOAT);
        }
        return unit().map(unit -> unit.isSetMILLIS() ? Conversion.MILLIS : Conversion.NANOS);
    }

    /** Arrow gives this type to a column that has only nulls. */
    boolean isNull() {
        return meaning != null && meaning.isSetUNKNOWN();
    }

    void removeLabel() {
        element.unsetLogicalType();
        element.unsetConverted_type();
    }

    boolean isUnsigned() {
        return meaning != null
                && meaning.isSetINTEGER()
                && !meaning.getINTEGER().isIsSigned();
    }

    boolean isDecimal() {
        return meaning != null && meaning.isSetDECIMAL();
    }

    boolean isBytes() {
        return is(Type.BYTE_ARRAY) || is(Type.FIXED_LEN_BYTE_ARRAY);
    }

    boolean isHalfFloat() {
        return meaning != null && meaning.isSetFLOAT16();
    }

    boolean isFloating() {
        return is(Type.FLOAT) || is(Type.DOUBLE);
    }

    /** Of a time or a timestamp. */
    Optional<TimeUnit> unit() {
        if (meaning != null && meaning.isSetTIME()) {
            return Optional.of(meaning.getTIME().getUnit());
        }
        return meaning != null && meaning.isSetTIMESTAMP()
                ? Optional.of(meaning.getTIMESTAMP().getUnit())
                : Optional.empty();
    }

    /** Whether it is of a later release of Parquet than our library is, which therefore cannot write it again. */
    boolean isUnknown() {
        return meaning != null
                && (!meaning.isSet() || unit().filter(unit -> !unit.isSet()).isPresent());
    }

    @Override
    public String toString() {
        if (!element.isSetType() || element.getRepetition_type() == FieldRepetitionType.REPEATED) {
            return "a list, a map or a struct";
        }
        if (meaning == null) {
            return element.getType().name();
        }
        if (isDecimal()) {
            return "DECIMAL(%s,%s)".formatted(meaning.getDECIMAL().precision, meaning.getDECIMAL().scale);
        }
        Object label = meaning.isSet() ? meaning.getSetField() : element.getConverted_type();
        return "%s (%s)".formatted(element.getType(), label == null ? "of an unknown kind" : label);
    }

    private boolean is(Type type) {
        return element.getType() == type;
    }

    private boolean isPlain(Type type) {
        return is(type) && meaning == null;
    }

    private Fit asInteger() {
        if (meaning != null && !meaning.isSetINTEGER()) {
            return Fit.NONE;
        }
        return isUnsigned() ? Fit.CONVERTED : Fit.AS_IT_IS;
    }

    private Fit asFloat() {
        if (isHalfFloat()) {
            return Fit.CONVERTED;
        }
        return isPlain(Type.FLOAT) ? Fit.AS_IT_IS : Fit.NONE;
    }

    private Fit asDecimal(ColumnType column) {
        return meaning != null
                        && meaning.isSetDECIMAL()
                        && meaning.getDECIMAL().scale == column.scale()
                        && meaning.getDECIMAL().precision <= column.precision()
                ? Fit.AS_IT_IS
                : Fit.NONE;
    }

    /** Iceberg's readers take the number as it is, whether or not the file says that it has a zone. */
    private Fit asTimestamp(boolean zoned) {
        if (isPlain(Type.INT96)) {
            return Fit.CONVERTED;
        }
        return meaning != null && meaning.isSetTIMESTAMP()
                ? inUnit(element.isSetLogicalType() && meaning.getTIMESTAMP().isIsAdjustedToUTC() == zoned)
                : Fit.NONE;
    }

    private Fit inUnit(boolean labelled) {
        TimeUnit unit = unit().orElseThrow();
        if (unit.isSetMILLIS()) {
            return Fit.CONVERTED;
        }
        if (!is(Type.INT64) || !unit.isSet()) {
            return Fit.NONE;
        }
        if (unit.isSetNANOS()) {
            return Fit.NANOS;
        }
        return labelled ? Fit.AS_IT_IS : Fit.RELABELLED;
    }

    private Fit asString() {
        if (!is(Type.BYTE_ARRAY) || !(meaning == null || isText())) {
            return Fit.NONE;
        }
        return meaning != null && meaning.isSetSTRING() ? Fit.AS_IT_IS : Fit.RELABELLED;
    }

    private Fit asUuid() {
        if (!is(Type.FIXED_LEN_BYTE_ARRAY) || element.getType_length() != UUID_BYTES) {
            return Fit.NONE;
        }
        if (meaning == null) {
            return Fit.RELABELLED;
        }
        return meaning.isSetUUID() ? Fit.AS_IT_IS : Fit.NONE;
    }

    private Fit asBinary() {
        if (!isBytes()) {
            return Fit.NONE;
        }
        if (is(Type.FIXED_LEN_BYTE_ARRAY)) {
            return meaning == null ? Fit.CONVERTED : Fit.NONE;
        }
        if (meaning == null) {
            return Fit.AS_IT_IS;
        }
        return isText() || meaning.isSetBSON() ? Fit.RELABELLED : Fit.NONE;
    }

    private boolean isText() {
        return meaning != null && (meaning.isSetSTRING() || meaning.isSetENUM() || meaning.isSetJSON());
    }

    private static @Nullable LogicalType converted(SchemaElement element) {
        if (!element.isSetConverted_type()) {
            return null;
        }
        TimeUnit millis = TimeUnit.MILLIS(new MilliSeconds());
        TimeUnit micros = TimeUnit.MICROS(new MicroSeconds());
        byte bits = (byte) (element.getType() == Type.INT64 ? Long.SIZE : Integer.SIZE);
        return switch (element.getConverted_type()) {
            case UTF8 -> LogicalType.STRING(new StringType());
            case ENUM -> LogicalType.ENUM(new EnumType());
            case JSON -> LogicalType.JSON(new JsonType());
            case BSON -> LogicalType.BSON(new BsonType());
            case DECIMAL -> LogicalType.DECIMAL(new DecimalType(element.getScale(), element.getPrecision()));
            case DATE -> LogicalType.DATE(new DateType());
            case TIME_MILLIS -> LogicalType.TIME(new TimeType(true, millis));
            case TIME_MICROS -> LogicalType.TIME(new TimeType(true, micros));
            case TIMESTAMP_MILLIS -> LogicalType.TIMESTAMP(new TimestampType(true, millis));
            case TIMESTAMP_MICROS -> LogicalType.TIMESTAMP(new TimestampType(true, micros));
            case INT_8, INT_16, INT_32, INT_64 -> LogicalType.INTEGER(new IntType(bits, true));
            case UINT_8, UINT_16, UINT_32, UINT_64 -> LogicalType.INTEGER(new IntType(bits, false));
            case MAP, MAP_KEY_VALUE, LIST, INTERVAL -> new LogicalType();
        };
    }
}
