package io.fedcat.stores.kafka;

import com.google.protobuf.Descriptors.FileDescriptor;
import org.apache.avro.Schema;

/** What a record's schema says about how to decode it. */
sealed interface WriterSchema {
    record Avro(Schema schema) implements WriterSchema {}

    /** Each record says which of the file's messages it is. */
    record Protobuf(FileDescriptor file) implements WriterSchema {}

    /** A JSON Schema only constrains a record, which reads the same without it. */
    record Json() implements WriterSchema {}

    /** What producers call a subject that they name after its records. */
    default String recordName() {
        if (this instanceof Protobuf protobuf
                && !protobuf.file().getMessageTypes().isEmpty()) {
            return protobuf.file().getMessageTypes().get(0).getFullName();
        }
        return this instanceof Avro avro ? avro.schema().getFullName() : "";
    }
}
