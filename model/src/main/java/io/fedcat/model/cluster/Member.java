package io.fedcat.model.cluster;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.fedcat.model.Limits;
import io.fedcat.model.error.ErrorCode;
import java.net.URI;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A node of the cluster, written {@code name@host:httpPort:peerPort}.
 *
 * @param host a host name or IPv4 address that clients and the other nodes can reach
 */
public record Member(String name, String host, int httpPort, int peerPort) {
    private static final Pattern TEXT = Pattern.compile("([\\w-]{1,63})@([\\w.-]{1,253}):(\\d{1,5}):(\\d{1,5})");

    public Member {
        split(name + "@" + host + ":" + httpPort + ":" + peerPort);
        Limits.between("an HTTP port", httpPort, 1, 65_535);
        Limits.between("a peer port", peerPort, 1, 65_535);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Member parse(String text) {
        Matcher parts = split(text);
        return new Member(
                parts.group(1), parts.group(2), Integer.parseInt(parts.group(3)), Integer.parseInt(parts.group(4)));
    }

    private static Matcher split(String text) {
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches()) {
            throw ErrorCode.MALFORMED.exception(
                    "expected a member as name@host:httpPort:peerPort; found '%.400s'", text);
        }
        return parts;
    }

    public URI url(String scheme) {
        return URI.create(scheme + "://" + host + ":" + httpPort);
    }

    @JsonValue
    @Override
    public String toString() {
        return name + "@" + host + ":" + httpPort + ":" + peerPort;
    }
}
