package io.fedcat.harness.peers.etcd;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import java.io.UncheckedIOException;

/** A protobuf message whose fields go by number. The few that are needed do not repay generated code. */
record Proto(UnknownFieldSet fields) {
    static final Proto EMPTY = new Proto(UnknownFieldSet.getDefaultInstance());

    static Proto parse(ByteString bytes) {
        try {
            return new Proto(UnknownFieldSet.parseFrom(bytes));
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    Proto with(int field, long number) {
        return with(field, UnknownFieldSet.Field.newBuilder().addVarint(number));
    }

    Proto with(int field, ByteString bytes) {
        return with(field, UnknownFieldSet.Field.newBuilder().addLengthDelimited(bytes));
    }

    Proto with(int field, String text) {
        return with(field, ByteString.copyFromUtf8(text));
    }

    Proto with(int field, Proto message) {
        return with(field, message.fields.toByteString());
    }

    boolean has(int field) {
        return fields.hasField(field);
    }

    long number(int field) {
        return has(field) ? fields.getField(field).getVarintList().get(0) : 0;
    }

    ByteString bytes(int field) {
        return has(field) ? fields.getField(field).getLengthDelimitedList().get(0) : ByteString.EMPTY;
    }

    Proto message(int field) {
        return parse(bytes(field));
    }

    private Proto with(int field, UnknownFieldSet.Field.Builder value) {
        return new Proto(fields.toBuilder().mergeField(field, value.build()).build());
    }
}
