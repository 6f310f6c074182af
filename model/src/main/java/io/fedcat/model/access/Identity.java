package io.fedcat.model.access;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Who sent a request, as the node that took it has found. It goes into the log with each write, and never comes from a
 * client.
 *
 * @param groups as grants name them
 * @param keyId the access key that was shown, which must still exist when a write applies; empty for other credentials
 */
public record Identity(String principal, List<String> groups, String keyId) {
    public static final String OIDC_PREFIX = "oidc:";
    public static final String GROUP_PREFIX = "group:";

    /** Every client of a cluster without security. It may do anything. */
    public static final Identity ANYONE = new Identity("", List.of(), "");

    /** Whoever has a key that the node's own configuration names. It may do anything, and needs no majority to show it. */
    public static final Identity OPERATOR = new Identity("operator", List.of(), "");

    public Identity {
        groups = List.copyOf(groups);
    }

    public static Identity of(AccessKey key) {
        return new Identity(key.principal(), List.of(), key.id());
    }

    public boolean isAnyone() {
        return principal.isEmpty();
    }

    /** The principal as claims, pins and history name it: absent without security. */
    public @Nullable String recorded() {
        return isAnyone() ? null : principal;
    }

    public ByteWriter write(ByteWriter out) {
        out.text(principal);
        return isAnyone() ? out : out.list(groups, ByteWriter::text).text(keyId);
    }

    public static Identity read(ByteReader in) {
        String principal = in.text();
        return principal.isEmpty() ? ANYONE : new Identity(principal, in.list(ByteReader::text), in.text());
    }
}
