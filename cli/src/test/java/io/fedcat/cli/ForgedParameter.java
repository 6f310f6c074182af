package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.CallOptions;
import io.grpc.ClientInterceptor;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.ipc.message.ArrowFieldNode;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** Binds a binary parameter in Flight's raw messages, so that its batch can describe more bytes than it carries. */
final class ForgedParameter {
    /** The value comes after a validity buffer and two offsets. */
    private static final int VALUE_AT = 16;

    static final MethodDescriptor.Marshaller<byte[]> RAW = new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(byte[] value) {
            return new ByteArrayInputStream(value);
        }

        @Override
        public byte[] parse(InputStream in) {
            try {
                return in.readAllBytes();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    };

    private ForgedParameter() {}

    /** Returns the server's reply, whose handle holds the value, or throws if the server refuses. */
    static String bind(SqlServerProcess server, int sentBytes, int describedBytes) throws IOException {
        ManagedChannel channel = connect(server);
        try {
            Reply reply = new Reply();
            MethodDescriptor<byte[], byte[]> doPut = MethodDescriptor.newBuilder(RAW, RAW)
                    .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                    .setFullMethodName("arrow.flight.protocol.FlightService/DoPut")
                    .build();
            StreamObserver<byte[]> put =
                    ClientCalls.asyncBidiStreamingCall(channel.newCall(doPut, CallOptions.DEFAULT), reply);
            put.onNext(opening());
            put.onNext(batch(sentBytes, describedBytes));
            put.onCompleted();
            return new String(reply.first.join(), UTF_8);
        } finally {
            channel.shutdownNow();
        }
    }

    /** As the operator. */
    static ManagedChannel connect(SqlServerProcess server) throws IOException {
        return builderFor(server).intercept(asOperator(server)).build();
    }

    static ManagedChannel connectAsNobody(SqlServerProcess server) throws IOException {
        return builderFor(server).build();
    }

    static ClientInterceptor asOperator(SqlServerProcess server) throws IOException {
        Metadata headers = new Metadata();
        headers.put(
                Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER),
                "Bearer " + Files.readString(server.credentialFile()).strip());
        // Otherwise the server takes a Java client for Arrow's JDBC driver, and refuses it any parameter.
        headers.put(Metadata.Key.of("fedcat-driver", Metadata.ASCII_STRING_MARSHALLER), "1");
        return MetadataUtils.newAttachHeadersInterceptor(headers);
    }

    private static NettyChannelBuilder builderFor(SqlServerProcess server) throws IOException {
        URI url = URI.create(server.url());
        return NettyChannelBuilder.forAddress(url.getHost(), url.getPort())
                .sslContext(GrpcSslContexts.forClient()
                        .trustManager(server.authority().toFile())
                        .build());
    }

    private static byte[] opening() {
        byte[] type = "type.googleapis.com/arrow.flight.protocol.sql.CommandPreparedStatementQuery".getBytes(UTF_8);
        byte[] handle = "{\"id\":\"\",\"template\":\"SELECT ?\",\"sql\":\"SELECT ?\"}".getBytes(UTF_8);
        byte[] command = join(field(1, type), field(2, field(1, handle)));
        byte[] isCommand = {8, 2};
        Schema schema = new Schema(List.of(Field.nullable("p", new ArrowType.Binary())));
        return join(
                field(1, join(isCommand, field(2, command))),
                header(MessageSerializer.serializeMetadata(schema, IpcOption.DEFAULT)));
    }

    private static byte[] batch(int sentBytes, int describedBytes) {
        int length = describedBytes - VALUE_AT;
        ByteBuffer body = ByteBuffer.allocate(sentBytes).order(ByteOrder.LITTLE_ENDIAN);
        body.putLong(1).putInt(0).putInt(length);
        try (BufferAllocator memory = new RootAllocator();
                ArrowBuf eight = memory.buffer(8).writerIndex(8);
                ArrowBuf value = memory.buffer(length).writerIndex(length);
                ArrowRecordBatch batch =
                        new ArrowRecordBatch(1, List.of(new ArrowFieldNode(1, 0)), List.of(eight, eight, value))) {
            return join(
                    header(MessageSerializer.serializeMetadata(batch, IpcOption.DEFAULT)), field(1000, body.array()));
        }
    }

    private static byte[] header(ByteBuffer message) {
        byte[] bytes = new byte[message.remaining()];
        message.get(bytes);
        return field(2, bytes);
    }

    /** A field of Protobuf that has a length. */
    static byte[] field(int number, byte[] value) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        for (int varint : new int[] {(number << 3) | 2, value.length}) {
            for (; varint > 127; varint >>>= 7) {
                out.write(varint | 128);
            }
            out.write(varint);
        }
        return join(out.toByteArray(), value);
    }

    static byte[] join(byte[] first, byte[] second) {
        return ByteBuffer.allocate(first.length + second.length)
                .put(first)
                .put(second)
                .array();
    }

    private static final class Reply implements StreamObserver<byte[]> {
        private final CompletableFuture<byte[]> first = new CompletableFuture<>();

        @Override
        public void onNext(byte[] value) {
            first.complete(value);
        }

        @Override
        public void onError(Throwable error) {
            first.completeExceptionally(error);
        }

        @Override
        public void onCompleted() {
            first.completeExceptionally(new IllegalStateException("the server sent no reply"));
        }
    }
}
