package io.fedcat.stores.kafka;

import com.google.protobuf.AnyProto;
import com.google.protobuf.DescriptorProtos;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DurationProto;
import com.google.protobuf.EmptyProto;
import com.google.protobuf.FieldMaskProto;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.StructProto;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.WrappersProto;
import io.fedcat.stores.error.StoreException;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** Builds the descriptor of a registry's Protobuf schema, which it gives as a serialized descriptor in Base64 when it is asked to. */
final class ProtobufFiles {
    private static final List<FileDescriptor> WELL_KNOWN = List.of(
            AnyProto.getDescriptor(),
            DescriptorProtos.getDescriptor(),
            DurationProto.getDescriptor(),
            EmptyProto.getDescriptor(),
            FieldMaskProto.getDescriptor(),
            StructProto.getDescriptor(),
            TimestampProto.getDescriptor(),
            WrappersProto.getDescriptor());

    private ProtobufFiles() {}

    /**
     * A registry knows some files without a reference. A message of one that is missing has no fields here.
     *
     * @param name by which other files import it
     * @param imported the files that it refers to
     */
    static FileDescriptor build(String name, String serialized, Collection<FileDescriptor> imported) {
        try {
            FileDescriptorProto file =
                    FileDescriptorProto.parseFrom(Base64.getDecoder().decode(serialized));
            return FileDescriptor.buildFrom(
                    file.toBuilder().setName(name).build(),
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
}
