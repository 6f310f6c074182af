package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.client.Credentials;
import io.fedcat.engines.flight.client.RemoteResult;
import io.fedcat.engines.flight.client.SqlServerClient;
import io.fedcat.local.net.Port;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import org.junit.jupiter.api.Test;

class SqlReconnectIT {
    @Test
    void theFirstQueryAfterAnOutageReachesTheServer() throws IOException, InterruptedException {
        // The second round is too quick for gRPC to try again by itself.
        for (int round = 0; round < 2; round++) {
            try (Port port = Port.reserveAny();
                    SqlServerClient client = new SqlServerClient(
                            URI.create("grpc://" + Port.HOST + ":" + port.number()), Credentials.NONE)) {
                assertThatThrownBy(() -> ask(client)).hasMessageContaining("could not reach");

                Server server = NettyServerBuilder.forAddress(new InetSocketAddress(Port.HOST, port.number()))
                        .build()
                        .start();
                try {
                    assertThatThrownBy(() -> ask(client)).hasMessageContaining("Method not found");
                } finally {
                    server.shutdownNow().awaitTermination();
                }
            }
        }
    }

    private static void ask(SqlServerClient client) {
        try (RemoteResult result = client.query("SELECT 1", null)) {
            result.next();
        }
    }
}
