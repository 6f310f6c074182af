package io.fedcat.cli;

import com.sun.net.httpserver.HttpServer;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.local.net.Port;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.Voters;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** A real cluster refuses the removal only if a voter dies just after the add, so a stand-in plays that part. */
class VoterReplacementTest {
    @Test
    void aRefusedRemovalAfterAnAddDoesNotSayThatNothingHasChanged() throws IOException {
        HttpServer api = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        Member old = new Member("n1", Port.HOST, api.getAddress().getPort(), 2);
        Member newcomer = new Member("n2", Port.HOST, 3, 4);
        List<Member> voters = new CopyOnWriteArrayList<>(List.of(old));
        api.createContext("/", exchange -> {
            if (exchange.getRequestMethod().equals("PUT") && !voters.contains(newcomer)) {
                voters.add(newcomer);
            }
            boolean refuses = exchange.getRequestMethod().equals("DELETE");
            byte[] body = Json.write(
                    refuses ? new Problem(ErrorCode.BAD_MEMBERSHIP, "too few are up") : new Voters(old, voters, 1));
            exchange.getResponseHeaders().add("content-type", "application/json");
            exchange.getResponseHeaders().add("Fedcat-Catalog", "0123456789abcdef-0");
            exchange.sendResponseHeaders(refuses ? ErrorCode.BAD_MEMBERSHIP.httpStatus() : 200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        api.start();
        String replace = "voter replace n1 " + newcomer + " --catalog " + old.url("http");
        try {
            Run.of(replace).assertFailed(ExitCode.PARTLY_DONE, "too few are up");
            Run.of(replace).assertFailed(ExitCode.REFUSED, "too few are up");
        } finally {
            api.stop(0);
        }
    }
}
