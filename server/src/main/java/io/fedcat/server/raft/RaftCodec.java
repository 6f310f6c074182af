package io.fedcat.server.raft;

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
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.storage.Generations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;

/**
 * The library's messages as bytes: the type, the generations that the sender knows, then the protobuf form. The messages
 * for changing voters are left out.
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

    record Envelope(Message message, Generations generations) {}

    private RaftCodec() {}

    static byte[] encode(Message message, Generations generations) {
        byte[] header = generations
                .write(new ByteWriter().number(CLASSES.indexOf(message.getClass())))
                .toArray();
        byte[] bytes = Arrays.copyOf(header, header.length + message.getSerializedSize());
        try {
            message.writeTo(CodedOutputStream.newInstance(bytes, header.length, bytes.length - header.length));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes;
    }

    static Envelope decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        Message type = in.oneOf(TYPES);
        Generations generations = Generations.read(in);
        try {
            return new Envelope(
                    type.getParserForType().parseFrom(bytes, bytes.length - in.remaining(), in.remaining()),
                    generations);
        } catch (InvalidProtocolBufferException e) {
            throw ErrorCode.MALFORMED.exception("expected a Raft message; %s", e.getMessage());
        }
    }
}
