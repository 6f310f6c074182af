package io.fedcat.stores.kafka;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FeatureSet;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.FieldDescriptor;
import org.jspecify.annotations.Nullable;

/** Our version of Protobuf knows no features of editions, and puts U+FFFD in a text of proto2 that is not UTF-8. This rewrites a file around both. */
final class ProtobufDialects {
    /** The name in JSON of a field of bytes that stands for a string. */
    private static final String TEXT = "fedcat:text";

    private ProtobufDialects() {}

    static FileDescriptorProto.Builder rewritten(FileDescriptorProto original) {
        FileDescriptorProto.Builder file = original.toBuilder();
        boolean isEdition = file.getSyntax().equals("editions");
        if (!file.getSyntax().equals("proto3")) {
            file.getMessageTypeBuilderList()
                    .forEach(message ->
                            rewrite(message, isEdition ? file.getOptions().getFeatures() : null));
        }
        return isEdition ? file.setSyntax("proto3").clearEdition().clearOptions() : file;
    }

    static FieldDescriptor.Type typeOf(FieldDescriptor field) {
        return field.getJsonName().equals(TEXT) ? FieldDescriptor.Type.STRING : field.getType();
    }

    /** @param ofFile null for proto2 */
    private static void rewrite(DescriptorProto.Builder message, @Nullable FeatureSet ofFile) {
        message.getNestedTypeBuilderList().forEach(nested -> rewrite(nested, ofFile));
        for (FieldDescriptorProto.Builder field : message.getFieldBuilderList()) {
            if (field.getType() == FieldDescriptorProto.Type.TYPE_STRING) {
                field.setType(FieldDescriptorProto.Type.TYPE_BYTES)
                        .setJsonName(TEXT)
                        .clearDefaultValue();
            }
            if (ofFile != null && !message.getOptions().getMapEntry() && !isMap(field, message)) {
                apply(
                        ofFile.toBuilder()
                                .mergeFrom(field.getOptions().getFeatures())
                                .build(),
                        field.clearOptions(),
                        message);
            }
        }
    }

    private static void apply(
            FeatureSet features, FieldDescriptorProto.Builder field, DescriptorProto.Builder message) {
        if (field.getType() == FieldDescriptorProto.Type.TYPE_MESSAGE
                && features.getMessageEncoding() == FeatureSet.MessageEncoding.DELIMITED) {
            field.setType(FieldDescriptorProto.Type.TYPE_GROUP);
        }
        if (features.getFieldPresence() != FeatureSet.FieldPresence.IMPLICIT
                && field.getLabel() != FieldDescriptorProto.Label.LABEL_REPEATED
                && !field.hasOneofIndex()) {
            field.setOneofIndex(message.getOneofDeclCount());
            message.addOneofDeclBuilder().setName("fedcat_has_" + field.getName());
        }
    }

    private static boolean isMap(FieldDescriptorProto.Builder field, DescriptorProto.Builder message) {
        return message.getNestedTypeList().stream()
                .anyMatch(entry -> entry.getOptions().getMapEntry()
                        && ("." + field.getTypeName()).endsWith("." + entry.getName()));
    }
}
