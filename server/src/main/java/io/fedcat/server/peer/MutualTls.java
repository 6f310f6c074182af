package io.fedcat.server.peer;

import io.fedcat.model.cluster.SecurityConfig;
import io.fedcat.server.tls.ReloadingValue;
import io.fedcat.server.tls.TlsMaterial;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** TLS 1.3, in which both ends show a certificate that names them as nodes of this cluster. */
final class MutualTls implements PeerSecurity {
    private static final Logger LOG = LoggerFactory.getLogger(MutualTls.class);

    private record Contexts(SslContext accepting, SslContext dialling) {
        static Contexts of(TlsMaterial material) {
            try {
                return new Contexts(
                        finish(SslContextBuilder.forServer(material.own()).clientAuth(ClientAuth.REQUIRE), material),
                        // A peer is known by its name, not its host: it may be reached through a tunnel.
                        finish(
                                SslContextBuilder.forClient()
                                        .keyManager(material.own())
                                        .endpointIdentificationAlgorithm(null),
                                material));
            } catch (SSLException e) {
                throw new UncheckedIOException(e);
            }
        }

        private static SslContext finish(SslContextBuilder builder, TlsMaterial material) throws SSLException {
            return builder.trustManager(material.authority())
                    .protocols("TLSv1.3")
                    .build();
        }
    }

    private final String cluster;
    private final ReloadingValue<TlsMaterial> material;
    private final Map<Channel, String> proved = new ConcurrentHashMap<>();
    private volatile Contexts contexts;

    MutualTls(String cluster, ReloadingValue<TlsMaterial> material) {
        this.cluster = cluster;
        this.material = material;
        this.contexts = Contexts.of(material.get());
        material.onChange(renewed -> {
            contexts = Contexts.of(renewed);
            proved.forEach((channel, peer) -> channel.eventLoop().execute(() -> closeUnlessTrusted(channel, peer)));
        });
    }

    @Override
    public void accept(Channel channel) {
        channel.pipeline().addFirst(contexts.accepting.newHandler(channel.alloc()));
    }

    @Override
    public CompletableFuture<?> dial(Channel channel, String peer) {
        SslHandler tls = contexts.dialling.newHandler(channel.alloc());
        CompletableFuture<?> proof = new CompletableFuture<>();
        tls.handshakeFuture().addListener(handshake -> {
            try {
                if (!handshake.isSuccess()) {
                    throw new SSLException("the TLS handshake failed: " + handshake.cause());
                }
                requirePeer(channel, peer);
                proof.complete(null);
            } catch (IOException | GeneralSecurityException e) {
                proof.completeExceptionally(e);
                channel.close();
            }
        });
        channel.pipeline().addFirst(tls);
        return proof;
    }

    @Override
    public void requirePeer(Channel channel, String name) throws IOException, GeneralSecurityException {
        if (proved.put(channel, name) == null) {
            channel.closeFuture().addListener(closed -> proved.remove(channel));
        }
        material.get()
                .requireNode(
                        channel.pipeline()
                                .get(SslHandler.class)
                                .engine()
                                .getSession()
                                .getPeerCertificates(),
                        SecurityConfig.nodeUri(cluster, name));
    }

    /** Connections last for months, so withdrawing an authority has to end those that rest on it. */
    private void closeUnlessTrusted(Channel channel, String peer) {
        try {
            if (channel.isActive()) {
                requirePeer(channel, peer);
            }
        } catch (IOException | GeneralSecurityException e) {
            LOG.warn("Closing a connection with {}, which is no longer trusted: {}", peer, e.getMessage());
            channel.close();
        }
    }
}
