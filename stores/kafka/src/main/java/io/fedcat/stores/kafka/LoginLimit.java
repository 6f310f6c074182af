package io.fedcat.stores.kafka;

import static io.fedcat.stores.kafka.Internals.field;
import static io.fedcat.stores.kafka.Internals.proxy;

import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.channels.ScatteringByteChannel;
import java.util.function.Supplier;
import org.apache.kafka.common.network.Authenticator;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.security.authenticator.SaslClientAuthenticator;

/** Extends a {@link ReplyLimit} to a SASL login, which reads its replies by itself and ignores the limit of its connection. */
record LoginLimit(int bytes) {
    /** The login's own replies are short, so that they cannot decode into much. While it is repeated, those to other requests pass too. */
    private static final class LoginReply extends NetworkReceive {
        private static final int MOST_BYTES = 128 << 10;

        LoginReply(int maxBytes, String broker) {
            super(maxBytes, broker);
        }

        @Override
        public long readFrom(ScatteringByteChannel channel) throws IOException {
            long read = super.readFrom(channel);
            if (complete()
                    && payload().limit() > MOST_BYTES
                    && SaslClientAuthenticator.isReserved(payload().getInt(0))) {
                throw new IOException("expected at most %d bytes in the reply to a login; found %d"
                        .formatted(MOST_BYTES, payload().limit()));
            }
            return read;
        }
    }

    ChannelBuilder imposedOn(ChannelBuilder builder) {
        return proxy(ChannelBuilder.class, (method, arguments) -> {
            Object result = method.invoke(builder, arguments);
            if (result instanceof KafkaChannel channel) {
                imposeOn(channel);
            }
            return result;
        });
    }

    /** A client of another version of the library is left as it is if its fields differ. */
    void imposeOn(KafkaChannel channel) {
        try {
            Field present = field(channel, "authenticator");
            Field creator = field(channel, "authenticatorCreator");
            if (present.get(channel) instanceof SaslClientAuthenticator login) {
                // A broker may have the client log in again.
                Supplier<?> logins = (Supplier<?>) creator.get(channel);
                Field reply = field(login, "netInBuffer");
                Supplier<Authenticator> limitedLogins =
                        () -> limited((Authenticator) logins.get(), channel, present, reply);
                creator.set(channel, limitedLogins);
                if (!login.complete()) {
                    present.set(channel, limited(login, channel, present, reply));
                }
            }
        } catch (ReflectiveOperationException otherVersion) {
            // Its logins have no limit then, but they work.
        }
    }

    /** Each call reads at most one reply, into the buffer that it finds. */
    private Authenticator limited(Authenticator login, KafkaChannel channel, Field present, Field reply) {
        return proxy(Authenticator.class, (method, arguments) -> {
            if (method.getName().equals("authenticate")) {
                Object buffer = reply.get(login);
                if (buffer == null) {
                    reply.set(login, new LoginReply(bytes, channel.id()));
                } else if (!(buffer instanceof LoginReply)) {
                    field(buffer, "maxSize").setInt(buffer, bytes);
                }
            }
            Object result = method.invoke(login, arguments);
            if (method.getName().equals("authenticate") && login.complete()) {
                // The next login casts this one to its own class.
                present.set(channel, login);
            }
            return result;
        });
    }
}
