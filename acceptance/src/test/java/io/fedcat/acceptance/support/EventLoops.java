package io.fedcat.acceptance.support;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.ThreadReference;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.connect.AttachingConnector;
import com.sun.jdi.connect.Connector;
import com.sun.jdi.connect.IllegalConnectorArgumentsException;
import io.fedcat.local.LocalNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * Holds a node's event loops still, as a debugger does, while its other threads go on. Load alone overloads a node only
 * if the machine is slow enough.
 */
public final class EventLoops implements AutoCloseable {
    /** The node must have been started with this. */
    public static final String JVM_FLAG =
            "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address=127.0.0.1:0";

    private final VirtualMachine process;
    private final List<ThreadReference> loops;

    private EventLoops(VirtualMachine process) {
        this.process = process;
        this.loops = process.allThreads().stream()
                .filter(thread -> thread.name().startsWith("vert.x-eventloop-thread-"))
                .toList();
        assertThat(loops).as("event loops").isNotEmpty();
    }

    /** They go on once this is closed. */
    public static EventLoops hold(LocalNode node) throws IOException {
        AttachingConnector byProcessId = Bootstrap.virtualMachineManager().attachingConnectors().stream()
                .filter(connector -> connector.name().equals("com.sun.jdi.ProcessAttach"))
                .findFirst()
                .orElseThrow();
        Map<String, Connector.Argument> arguments = byProcessId.defaultArguments();
        arguments.computeIfPresent("pid", (name, argument) -> {
            argument.setValue(Long.toString(node.pid()));
            return argument;
        });
        try {
            EventLoops held = new EventLoops(byProcessId.attach(arguments));
            held.loops.forEach(ThreadReference::suspend);
            return held;
        } catch (IllegalConnectorArgumentsException e) {
            throw new IOException("Cannot attach to " + node, e);
        }
    }

    @Override
    public void close() {
        loops.forEach(ThreadReference::resume);
        process.dispose();
    }
}
