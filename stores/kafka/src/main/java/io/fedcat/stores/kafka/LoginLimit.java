package io.fedcat.stores.kafka;

import static io.fedcat.stores.kafka.Internals.field;
import static io.fedcat.stores.kafka.Internals.proxy;

import java.lang.reflect.Field;
import java.util.function.Supplier;
import org.apache.kafka.common.network.Authenticator;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.security.authenticator.SaslClientAuthenticator;

/** Extends a {@link ReplyLimit} to a SASL login, which reads its replies by itself and ignores the limit of its connection. */
record LoginLimit(int bytes) {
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
                if (reply.get(login) == null) {
                    reply.set(login, new NetworkReceive(channel.id()));
                }
                Object buffer = reply.get(login);
                field(buffer, "maxSize").setInt(buffer, bytes);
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
