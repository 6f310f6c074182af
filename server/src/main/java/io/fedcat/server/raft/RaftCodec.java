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
import io.fedcat.model.error.ErrorCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** The library's messages as bytes: one for the type, then its protobuf form. Those for changing voters are left out. */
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

    private RaftCodec() {}

    static byte[] encode(Message message) {
        byte[] bytes = new byte[1 + message.getSerializedSize()];
        bytes[0] = (byte) CLASSES.indexOf(message.getClass());
        try {
            message.writeTo(CodedOutputStream.newInstance(bytes, 1, bytes.length - 1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes;
    }

    static Message decode(byte[] bytes) {
        Message type = new ByteReader(bytes).oneOf(TYPES);
        try {
            return type.getParserForType().parseFrom(bytes, 1, bytes.length - 1);
        } catch (InvalidProtocolBufferException e) {
            throw ErrorCode.MALFORMED.exception("expected a Raft message; %s", e.getMessage());
        }
    }
}
