package io.fedcat.harness.peers.nodes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.Optional;
import java.util.regex.Pattern;

/** Asks a node one question, on a connection of its own. */
public final class Question {
    private static final int TIMEOUT_MS = 1000;

    private Question() {}

    /** The first group of a pattern in the node's answer, if the node gives one that matches. */
    public static Optional<String> find(URI node, String question, Pattern pattern) {
        try {
            return pattern.matcher(ask(node, question)).results().findFirst().map(match -> match.group(1));
        } catch (IOException noAnswer) {
            return Optional.empty();
        }
    }

    /** Sends a text, and reads until the node hangs up. */
    public static String ask(URI node, String question) throws IOException {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(node.getHost(), node.getPort()), TIMEOUT_MS);
            socket.setSoTimeout(TIMEOUT_MS);
            socket.getOutputStream().write(question.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
