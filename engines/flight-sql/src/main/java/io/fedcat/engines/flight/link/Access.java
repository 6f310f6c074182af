package io.fedcat.engines.flight.link;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a runner needs to reach the stores of one table. It asks for that on a link of its own.
 *
 * @param settings by prefix
 * @param properties system properties
 * @param variables of the environment
 */
public record Access(
        Map<String, Map<String, String>> settings, Map<String, String> properties, Map<String, String> variables) {
    private static final ObjectMapper JSON = new ObjectMapper();

    /**
     * @param credential null if the table came in a cut of the server's
     * @param version of a cut in which the table has sources at these locations
     */
    public record Wish(@Nullable String credential, String table, long version, List<String> locations) {
        public static Wish readFrom(Link link) throws IOException {
            int length = link.readLength();
            if (length < 0 || length > Request.MAX_BYTES) {
                throw new IOException("expected the length of a request for access; found " + length);
            }
            return JSON.readValue(link.readMessage(length), Wish.class);
        }

        /** It throws the server's refusal. */
        public Access askOn(Link link) throws IOException {
            link.write(JSON.writeValueAsBytes(this));
            return JSON.readValue(link.readAnswer(), Access.class);
        }

        @Override
        public String toString() {
            return "a request for the stores of " + table;
        }
    }

    public void writeTo(Link link) throws IOException {
        link.write(JSON.writeValueAsBytes(this));
    }

    @Override
    public String toString() {
        return "access to " + settings.keySet();
    }
}
