package io.fedcat.stores.kafka;

import com.google.protobuf.AnyProto;
import com.google.protobuf.ApiProto;
import com.google.protobuf.DescriptorProtos;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DurationProto;
import com.google.protobuf.EmptyProto;
import com.google.protobuf.FieldMaskProto;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.SourceContextProto;
import com.google.protobuf.StructProto;
import com.google.protobuf.TextFormat;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.TypeProto;
import com.google.protobuf.WrappersProto;
import com.google.type.CalendarPeriodProto;
import com.google.type.ColorProto;
import com.google.type.DateProto;
import com.google.type.DateTimeProto;
import com.google.type.DayOfWeekProto;
import com.google.type.DecimalProto;
import com.google.type.ExprProto;
import com.google.type.FractionProto;
import com.google.type.IntervalProto;
import com.google.type.LatLngProto;
import com.google.type.LocalizedTextProto;
import com.google.type.MoneyProto;
import com.google.type.MonthProto;
import com.google.type.PhoneNumberProto;
import com.google.type.PostalAddressProto;
import com.google.type.QuaternionProto;
import com.google.type.TimeOfDayProto;
import io.fedcat.data.error.StoreException;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Builds the descriptor of a registry's Protobuf schema, which it gives as a serialized descriptor in Base64 when it is asked to. */
final class ProtobufFiles {
    private static final String CONFLUENTS_DECIMAL = """
            package: "confluent.type" syntax: "proto3" message_type {name: "Decimal"
              field {name: "value" number: 1 type: TYPE_BYTES}
              field {name: "precision" number: 2 type: TYPE_UINT32}
              field {name: "scale" number: 3 type: TYPE_INT32}}""";

    /** The files that a registry and its clients know by themselves, so that a schema has no reference to them. */
    private static final List<FileDescriptor> WELL_KNOWN = List.of(
            AnyProto.getDescriptor(),
            ApiProto.getDescriptor(),
            DescriptorProtos.getDescriptor(),
            DurationProto.getDescriptor(),
            EmptyProto.getDescriptor(),
            FieldMaskProto.getDescriptor(),
            SourceContextProto.getDescriptor(),
            StructProto.getDescriptor(),
            TimestampProto.getDescriptor(),
            TypeProto.getDescriptor(),
            WrappersProto.getDescriptor(),
            CalendarPeriodProto.getDescriptor(),
            ColorProto.getDescriptor(),
            DateProto.getDescriptor(),
            DateTimeProto.getDescriptor(),
            DayOfWeekProto.getDescriptor(),
            DecimalProto.getDescriptor(),
            ExprProto.getDescriptor(),
            FractionProto.getDescriptor(),
            IntervalProto.getDescriptor(),
            LatLngProto.getDescriptor(),
            LocalizedTextProto.getDescriptor(),
            MoneyProto.getDescriptor(),
            MonthProto.getDescriptor(),
            PhoneNumberProto.getDescriptor(),
            PostalAddressProto.getDescriptor(),
            QuaternionProto.getDescriptor(),
            TimeOfDayProto.getDescriptor(),
            decimalIn("confluent/type/decimal.proto"),
            decimalIn("confluent/types/decimal.proto"));

    private ProtobufFiles() {}

    /**
     * A missing file matters only to whoever {@linkplain #requireDefined reads} one of its types. Many define only options.
     *
     * @param name by which other files import it
     * @param imported the files that it refers to
     */
    static FileDescriptor build(String name, String serialized, Collection<FileDescriptor> imported) {
        try {
            FileDescriptorProto file =
                    FileDescriptorProto.parseFrom(Base64.getDecoder().decode(serialized));
            return FileDescriptor.buildFrom(
                    ProtobufDialects.rewritten(file).setName(name).build(),
                    Stream.concat(WELL_KNOWN.stream(), imported.stream()).toArray(FileDescriptor[]::new),
                    true);
        } catch (IllegalArgumentException | InvalidProtocolBufferException e) {
            throw new StoreException(
                    "expected the registry to give the Protobuf schema %s in the format 'serialized'; found other text"
                            .formatted(name),
                    e);
        } catch (DescriptorValidationException e) {
            throw new StoreException("could not read the Protobuf schema " + name, e);
        }
    }

    /** A type whose file is missing has no fields here, and an enum of that file passes for such a type. */
    static void requireDefined(Descriptor type) {
        if (type.getFile().getName().endsWith(".placeholder.proto")) {
            throw new StoreException(
                    "expected the registry to define the type %s; found no reference to its file. Register the schema with one, or drop the column that reads it"
                            .formatted(type.getFullName()));
        }
    }

    private static FileDescriptor decimalIn(String name) {
        try {
            return FileDescriptor.buildFrom(
                    TextFormat.parse(CONFLUENTS_DECIMAL, FileDescriptorProto.class).toBuilder()
                            .setName(name)
                            .build(),
                    new FileDescriptor[0]);
        } catch (TextFormat.ParseException | DescriptorValidationException e) {
            throw new AssertionError("the definition is a constant", e);
        }
    }
}
