package io.fedcat.acceptance.cluster;

import static net.bytebuddy.matcher.ElementMatchers.named;

import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.model.request.Commit;
import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import net.bytebuddy.agent.builder.AgentBuilder;
import net.bytebuddy.asm.Advice;

/** A Java agent that gives a node a bug: applying any commit by the author {@link #AUTHOR} breaks an invariant. */
public final class PlantedBug {
    static final String AUTHOR = "unlucky";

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
    }
}
