package io.fedcat.server.raft;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowResponse;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.storage.Generations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The library's messages as bytes: the type, the generations that the sender knows, then the protobuf form. The messages
 * for changing voters are left out.
 *
 * <p>A message with entries ends in a CRC-32C of all before it, as a protobuf field that the oldest level's release passes over.
 *
 * <p>The generations travel with the log, so that a new voter knows of every witness that was replaced before it joined.
 */
final class RaftCodec {
    private static final List<Message> TYPES = List.of(
            AppendEntriesRequest.getDefaultInstance(),
            AppendEntriesResponse.getDefaultInstance(),
            RequestVoteRequest.getDefaultInstance(),
            RequestVoteResponse.getDefaultInstance(),
            InstallSnapshotRequest.getDefaultInstance(),
            InstallSnapshotResponse.getDefaultInstance(),
            TimeoutNowRequest.getDefaultInstance(),
            TimeoutNowResponse.getDefaultInstance(),
            GetFileRequest.getDefaultInstance(),
            GetFileResponse.getDefaultInstance(),
            ErrorResponse.getDefaultInstance());
    private static final List<Class<?>> CLASSES =
            TYPES.stream().<Class<?>>map(Message::getClass).toList();

    /** Far beyond the library's own fields. */
    private static final int CHECKSUM_FIELD = 2047;

    /** How a fixed32 field of that number begins. */
    private static final short CHECKSUM_TAG = (short) 0xfd7f;

    private static final int CHECKSUM_BYTES = Short.BYTES + Integer.BYTES;

    record Envelope(Message message, Generations generations) {}

    private RaftCodec() {}

    static byte[] encode(Message message, Generations generations) {
        byte[] header = generations
                .write(new ByteWriter().number(CLASSES.indexOf(message.getClass())))
                .toArray();
        int length = header.length + message.getSerializedSize();
        boolean hasEntries = message instanceof AppendEntriesRequest append && append.getEntriesCount() > 0;
        byte[] bytes = Arrays.copyOf(header, length + (hasEntries ? CHECKSUM_BYTES : 0));
        try {
            message.writeTo(CodedOutputStream.newInstance(bytes, header.length, length - header.length));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (hasEntries) {
            ByteBuffer.wrap(bytes, length, CHECKSUM_BYTES)
                    .putShort(CHECKSUM_TAG)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .putInt(checksum(bytes, length));
        }
        return bytes;
    }

    static Envelope decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        Message type = in.oneOf(TYPES);
        Generations generations = Generations.read(in);
        try {
            Message message = type.getParserForType().parseFrom(bytes, bytes.length - in.remaining(), in.remaining());
            return new Envelope(
                    message instanceof AppendEntriesRequest append ? checked(append, bytes) : message, generations);
        } catch (InvalidProtocolBufferException e) {
            throw ErrorCode.MALFORMED.exception("expected a Raft message; %s", e.getMessage());
        }
    }

    /** The oldest level's release sends no checksum of ours, but the library's with each entry. */
    private static AppendEntriesRequest checked(AppendEntriesRequest append, byte[] bytes) {
        List<Integer> sent = append.getUnknownFields().getField(CHECKSUM_FIELD).getFixed32List();
        boolean intact = sent.isEmpty()
                ? append.getEntriesList().stream().allMatch(EntryMeta::hasChecksum)
                : sent.equals(List.of(checksum(bytes, bytes.length - CHECKSUM_BYTES)));
        if (!intact) {
            throw ErrorCode.MALFORMED.exception("expected entries that match their checksum; found damaged ones");
        }
        return append.getUnknownFields().asMap().isEmpty()
                ? append
                : append.toBuilder()
                        .setUnknownFields(UnknownFieldSet.getDefaultInstance())
                        .build();
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
