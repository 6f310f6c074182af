package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.fedcat.local.net.Port;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeList;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.codec.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** Whoever has a node's certificate can appear among a voter's read replicas, so a command must not dial those. */
class UntrustedReplicaTest {
    @Test
    void commandsAskTheVoterAboutAReplicaAndNeverDialIt() throws IOException {
        HttpServer voterApi = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        HttpServer replicaApi = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        Member voter = new Member("n1", Port.HOST, voterApi.getAddress().getPort(), 2);
        Member replica = new Member("r1", Port.HOST, replicaApi.getAddress().getPort(), 3);
        NodeStatus ofVoter = new NodeStatus(
                "c",
                voter,
                NodeStatus.Role.LEADER,
                1,
                voter,
                List.of(voter),
                List.of(replica),
                null,
                7,
                1,
                9,
                FormatLevel.NEWEST,
                FormatLevel.NEWEST);
        NodeStatus ofReplica = new NodeStatus(
                "c",
                replica,
                NodeStatus.Role.REPLICA,
                0,
                voter,
                List.of(voter),
                List.of(replica),
                null,
                7,
                0,
                9,
                FormatLevel.NEWEST,
                FormatLevel.NEWEST);
        List<String> askedOfReplica = new CopyOnWriteArrayList<>();
        serve(
                voterApi,
                ofVoter,
                new NodeList(List.of(new NodeList.Entry(replica, ofReplica))),
                new CopyOnWriteArrayList<>());
        serve(replicaApi, ofReplica, new NodeList(List.of()), askedOfReplica);
        String url = voter.url("http").toString();
        try {
            assertThat(Run.of("cluster status --catalog", url).text()).contains("r1 replica");
            assertThat(Run.of("node status r1 --catalog", url).text()).contains("role replica");
            assertThat(Run.of("node snapshot r1 --catalog", url).err()).contains("found a read replica");
            assertThat(askedOfReplica).isEmpty();
        } finally {
            voterApi.stop(0);
            replicaApi.stop(0);
        }
    }

    private static void serve(HttpServer server, NodeStatus status, NodeList nodes, List<String> asked) {
        server.createContext("/", exchange -> {
            String path = exchange.getRequestURI().getPath();
            asked.add(path);
            byte[] body = Json.write(path.equals("/v1/nodes") ? nodes : status);
            exchange.getResponseHeaders().add("content-type", "application/json");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
    }
}
