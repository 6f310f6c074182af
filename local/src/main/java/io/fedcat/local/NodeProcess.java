package io.fedcat.local;

import io.fedcat.server.ServerMain;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** Launches a node's JVM, and finds it again, also from another process than the one that launched it. */
final class NodeProcess {
    private static final String MAIN_CLASS = ServerMain.class.getName();

    private final NodeHome home;
    private final @Nullable Reaper reaper;
    private volatile @Nullable Process launched;

    /** @param reaper null if the node is to outlive this JVM */
    NodeProcess(NodeHome home, @Nullable Reaper reaper) {
        this.home = home;
        this.reaper = reaper;
    }

    /** The running JVM. A pid alone does not show that, as it may be a zombie's, or a stranger's by now. */
    Optional<ProcessHandle> find() {
        try {
            return ProcessHandle.of(Long.parseLong(Files.readString(home.pid()).strip()))
                    .filter(this::isNode);
        } catch (IOException | NumberFormatException neverStarted) {
            return Optional.empty();
        }
    }

    void launch(List<String> prefix, Map<String, String> environment, String classPath) {
        ProcessBuilder builder = new ProcessBuilder()
                .directory(home.root().toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(home.log().toFile()));
        builder.environment().putAll(environment);
        NodeJdk jdk = NodeJdk.of(builder.environment());
        builder.command(command(prefix, jdk));
        try {
            home.writeClassPath(classPath, jdk);
            Process process = builder.start();
            launched = process;
            own(process.toHandle());
            ProcessHandle jvm = awaitJvm(process);
            own(jvm);
            Files.writeString(home.pid(), jvm.pid() + "\n");
        } catch (IOException e) {
            throw new LocalClusterException("Could not launch a node: " + e.getMessage(), e);
        }
    }

    /** Waits for the exit of what this JVM launched, which comes a moment after {@link #find} loses sight of it. */
    OptionalInt exitCode() {
        Process process = launched;
        if (process == null || find().isPresent() || !Patience.until(Patience.LONG, () -> !process.isAlive())) {
            return OptionalInt.empty();
        }
        return OptionalInt.of(process.exitValue());
    }

    private List<String> command(List<String> prefix, NodeJdk jdk) {
        List<String> command = new ArrayList<>();
        if (reaper == null) {
            command.add(Jvm.detacher());
        }
        command.addAll(prefix);
        command.addAll(List.of(jdk.java().toString(), "@" + home.jvmOptions(), "@" + home.classPath(), MAIN_CLASS));
        command.add(home.config().toString());
        return command;
    }

    /** Some prefixes become the JVM, as taskset does. Others stay as its parent, as faketime does. */
    private ProcessHandle awaitJvm(Process process) {
        Patience.until(Patience.LONG, () -> !process.isAlive() || jvmOf(process).isPresent());
        return jvmOf(process).orElseThrow(() -> new LocalClusterException("The node did not start; " + home.logTail()));
    }

    private Optional<ProcessHandle> jvmOf(Process process) {
        return Optional.of(process.toHandle())
                .filter(this::isNode)
                .or(() -> process.descendants().filter(this::isNode).findFirst());
    }

    private boolean isNode(ProcessHandle process) {
        return process.info()
                .arguments()
                .map(List::of)
                .filter(arguments -> arguments.size() == 4)
                .filter(arguments -> arguments
                        .subList(2, 4)
                        .equals(List.of(MAIN_CLASS, home.config().toString())))
                .isPresent();
    }

    private void own(ProcessHandle process) {
        if (reaper != null) {
            reaper.watch(process);
        }
    }
}
