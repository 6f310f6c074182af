package io.fedcat.acceptance.cluster;

import static net.bytebuddy.matcher.ElementMatchers.named;

import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.local.LocalNode;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Commit;
import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import net.bytebuddy.agent.builder.AgentBuilder;
import net.bytebuddy.asm.Advice;

/**
 * A Java agent that gives a node two bugs. Applying any commit by the author {@link #AUTHOR} breaks an invariant. And a commit
 * whose author is {@link #SAVED_ONLY_BY} and a node's name is refused by all the other nodes.
 */
public final class PlantedBug {
    static final String AUTHOR = "unlucky";
    static final String SAVED_ONLY_BY = "saved-only-by-";

    private static final String NODE_VARIABLE = "PLANTED_BUG_NODE";

    private PlantedBug() {}

    /** The environment of a node that has the bug. The agent's classes are on the node's class path already. */
    static Map<String, String> environment(Path directory) throws IOException {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", PlantedBug.class.getName());
        Path jar = directory.resolve("planted-bug.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        return Map.of("JAVA_TOOL_OPTIONS", "\"-javaagent:" + jar + "\"");
    }

    static Map<String, String> environment(Path directory, LocalNode node) throws IOException {
        Map<String, String> environment = new HashMap<>(environment(directory));
        environment.put(NODE_VARIABLE, node.name());
        return environment;
    }

    public static void premain(String unusedArguments, Instrumentation jvm) {
        new AgentBuilder.Default()
                .type(named("io.fedcat.catalog.rules.Committer"))
                .transform((type, description, loader, module, domain) ->
                        type.visit(Advice.to(PlantedBug.class).on(named("decide"))))
                .installOn(jvm);
    }

    @Advice.OnMethodEnter
    static void beforeDeciding(@Advice.Argument(0) Commit commit) {
        if (commit.author().equals(AUTHOR)) {
            throw new BrokenInvariant("a planted bug");
        }
        if (commit.author().startsWith(SAVED_ONLY_BY)
                && !commit.author().substring(SAVED_ONLY_BY.length()).equals(System.getenv(NODE_VARIABLE))) {
            throw ErrorCode.INTERNAL.exception("a planted bug");
        }
    }
}
