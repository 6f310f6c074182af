package io.fedcat.server.trust;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.CatalogException;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import io.fedcat.server.storage.DataDirectory;
import io.fedcat.server.storage.DiskState;
import io.fedcat.server.storage.Position;
import io.fedcat.server.tls.TlsMaterial;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a voter prove that it is one to another that slept through its admission, when all whom that one knows are gone.
 * Each voter keeps the latest {@link Introduction} of every signer, and shows them all to the other voters once a second.
 * Losing them costs only that proof.
 */
public final class Introductions {
    private static final Logger LOG = LoggerFactory.getLogger(Introductions.class);
    private static final long SHOW_EVERY_MS = 1000;
    private static final long TIMEOUT_MS = 1000;

    /** A voter that sleeps through nearly so many replacements needs its {@code peers} updated. */
    private static final int MAX_SIGNERS = 32;

    private final NodeConfig config;
    private final Supplier<TlsMaterial> tls;
    private final Network peers;
    private final Supplier<DiskState.View> disk;
    private final Path file;

    /** Signs and writes, which the peer loop must not wait for. */
    private final ScheduledExecutorService worker =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("fedcat-introductions", true));

    private final Map<String, Introduction> bySigner = new HashMap<>();

    /** What this node's last word rested on. Only the worker uses it. */
    private List<?> signedFor = List.of();

    public Introductions(
            NodeConfig config, Supplier<TlsMaterial> tls, Network peers, Supplier<DiskState.View> disk, Path file) {
        this.config = config;
        this.tls = tls;
        this.peers = peers;
        this.disk = disk;
        this.file = file;
        try {
            merge(decode(Files.readAllBytes(file)));
        } catch (NoSuchFileException e) {
            LOG.debug("{} does not exist yet", file);
        } catch (IOException | CatalogException e) {
            LOG.warn("Carrying on without {}, which the other voters will fill again: {}", file, e.toString());
        }
    }

    public void start() {
        worker.scheduleWithFixedDelay(
                () -> {
                    signIfNew();
                    disk.get().voters().stream()
                            .filter(voter -> !voter.equals(config.member()))
                            .forEach(this::showTo);
                },
                0,
                SHOW_EVERY_MS,
                MILLISECONDS);
    }

    /** Completes once a voter that was just added has stored this node's word for it, or after a second. It never fails. */
    public CompletableFuture<?> welcome(Member newcomer) {
        return CompletableFuture.runAsync(
                        () -> {
                            signedFor = List.of();
                            signIfNew();
                        },
                        worker)
                .thenCompose(unused -> showTo(newcomer))
                .orTimeout(TIMEOUT_MS, MILLISECONDS)
                .handle((reply, shownAgainSoon) -> null);
    }

    /** Keeps what a voter has shown, unchecked, since a voter is trusted in full. Completes once it is stored. */
    CompletableFuture<Void> keep(byte[] shown) {
        return merge(decode(shown))
                ? CompletableFuture.runAsync(this::save, worker)
                : CompletableFuture.completedFuture(null);
    }

    /**
     * Whether a chain of genuine words leads from one of these voters to the node. Only words from after that position count,
     * so none brings back a voter that is known to have been removed. It checks at most one forged word for each voter.
     */
    boolean prove(String node, byte[] shown, Collection<String> voters, Position knownAt) {
        Map<String, Introduction> unread = new HashMap<>();
        decode(shown).stream()
                .filter(word -> knownAt.isBehind(word.position()))
                .limit(MAX_SIGNERS)
                .forEach(word -> unread.put(word.signer(), word));
        Set<String> reached = new HashSet<>(voters);
        while (!reached.contains(node)) {
            List<Introduction> next = reached.stream()
                    .filter(unread::containsKey)
                    .map(unread::remove)
                    .toList();
            if (next.isEmpty()) {
                return false;
            }
            next.stream()
                    .filter(word -> word.isGenuine(config.cluster(), tls.get()))
                    .forEach(word -> reached.addAll(word.voters()));
        }
        return true;
    }

    private void signIfNew() {
        DiskState.View view = disk.get();
        TlsMaterial material = tls.get();
        // A later leader may add again a voter whose entry was overwritten.
        List<?> basis = List.of(view.voters(), view.position().term(), material);
        if (basis.equals(signedFor) || !view.voters().contains(config.member())) {
            return;
        }
        signedFor = basis;
        try {
            List<String> names = view.voters().stream().map(Member::name).toList();
            if (merge(List.of(Introduction.sign(
                    config.cluster(), material, config.member().name(), view.position(), names)))) {
                worker.execute(this::save);
            }
        } catch (GeneralSecurityException e) {
            LOG.warn("This node cannot sign for new voters: {}", e.toString());
        }
    }

    private CompletableFuture<byte[]> showTo(Member voter) {
        return peers.call(voter, MessageType.VOTERS, encode(), TIMEOUT_MS);
    }

    /** Returns whether any of them is kept. */
    private synchronized boolean merge(List<Introduction> words) {
        Map<String, Introduction> before = Map.copyOf(bySigner);
        words.forEach(word -> bySigner.merge(
                word.signer(), word, (held, shown) -> Introduction.BY_AGE.compare(held, shown) < 0 ? shown : held));
        while (bySigner.size() > MAX_SIGNERS) {
            bySigner.remove(
                    Collections.min(bySigner.values(), Introduction.BY_AGE).signer());
        }
        return !before.equals(bySigner);
    }

    private synchronized byte[] encode() {
        return new ByteWriter()
                .list(bySigner.values(), (out, word) -> word.write(out))
                .toArray();
    }

    /** A plain question, as every one from an earlier release is, shows none. */
    private static List<Introduction> decode(byte[] shown) {
        return shown.length == 0 ? List.of() : new ByteReader(shown).list(Introduction::read);
    }

    private void save() {
        try {
            DataDirectory.replace(file, encode());
        } catch (IOException e) {
            LOG.warn("Cannot write {}: {}", file, e.toString());
        }
    }
}
