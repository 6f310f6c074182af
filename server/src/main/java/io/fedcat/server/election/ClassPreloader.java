package io.fedcat.server.election;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.rpc.RpcRequests;
import io.fedcat.catalog.Catalog;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the code that only a leader runs, while nothing waits for it. Left until a node's first election, the loading
 * took ten times as long as the election itself, and every cut and commit waited.
 */
public final class ClassPreloader {
    private static final Logger LOG = LoggerFactory.getLogger(ClassPreloader.class);

    /** A node that has just started has catching up to do first. */
    private static final long DELAY_MS = 3000;

    private static final Pattern WANTED = Pattern.compile("(io/fedcat/(server|catalog|model)/.*"
            + "|com/alipay/sofa/jraft/(core/|closure/|entity/|rpc/Rpc|storage/impl/LogManager|util/[^/]*\\.).*)class");

    private ClassPreloader() {}

    public static void start() {
        Executor thread = task ->
                new DefaultThreadFactory("fedcat-preload", true).newThread(task).start();
        CompletableFuture.delayedExecutor(DELAY_MS, MILLISECONDS, thread).execute(ClassPreloader::rehearse);
    }

    public static void rehearse() {
        // Both libraries work out a type's fields by reflection, the first time that they meet it.
        var unused = RpcRequests.RequestVoteResponse.getDefaultInstance().getAllFields();
        Json.write(new Outcome.Saved<>(new Receipt.Committed(1)));
        Json.write(new Outcome.Saved<>(new Receipt.Renewed(List.of())));
        Json.write(new Outcome.Refused<>(ErrorCode.UNAVAILABLE, ""));
        for (Class<?> member : List.of(Node.class, ClassPreloader.class, Catalog.class, Json.class)) {
            try {
                linkAllBeside(member);
            } catch (IOException | URISyntaxException | RuntimeException e) {
                LOG.warn(
                        "The classes beside {} cannot be listed, so a first election will be slower: {}",
                        member,
                        e.toString());
            }
        }
    }

    private static void linkAllBeside(Class<?> member) throws IOException, URISyntaxException {
        Path source = Path.of(
                member.getProtectionDomain().getCodeSource().getLocation().toURI());
        if (Files.isDirectory(source)) {
            linkAllUnder(source);
        } else {
            try (FileSystem jar = FileSystems.newFileSystem(source)) {
                linkAllUnder(jar.getPath("/"));
            }
        }
    }

    private static void linkAllUnder(Path root) throws IOException {
        try (Stream<Path> files = Files.walk(root)) {
            files.map(file -> root.relativize(file).toString())
                    .filter(WANTED.asMatchPredicate())
                    .forEach(file ->
                            link(file.substring(0, file.lastIndexOf('.')).replace('/', '.')));
        }
    }

    /** Asking for its constructors makes the JVM verify a class, without running its initialiser. */
    private static void link(String name) {
        try {
            var unused = Class.forName(name, false, ClassPreloader.class.getClassLoader())
                    .getDeclaredConstructors();
        } catch (ClassNotFoundException | LinkageError e) {
            LOG.debug("{} needs a part of the library that we leave out", name, e);
        }
    }
}
