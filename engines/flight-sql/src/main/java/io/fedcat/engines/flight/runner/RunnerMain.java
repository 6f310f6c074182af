package io.fedcat.engines.flight.runner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fedcat.data.disk.ClassArchive;
import io.fedcat.data.disk.Disk;
import io.fedcat.engines.duckdb.CopySharing;
import io.fedcat.engines.duckdb.Prefetcher;
import io.fedcat.engines.duckdb.Sandbox;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.engines.flight.Statement;
import io.fedcat.engines.flight.arrow.ArrowMemory;
import io.fedcat.engines.flight.link.Ending;
import io.fedcat.engines.flight.link.Heartbeat;
import io.fedcat.engines.flight.link.InnerCall;
import io.fedcat.engines.flight.link.JavaClient;
import io.fedcat.engines.flight.link.Link;
import io.fedcat.engines.flight.link.Request;
import io.fedcat.engines.flight.link.Setup;
import io.fedcat.model.ProcessDefaults;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.NativeLibraries;
import io.fedcat.stores.location.AllowedLocations;
import io.grpc.Context;
import io.grpc.ServerServiceDefinition;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Writer;
import java.net.SocketException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;
import org.apache.arrow.memory.BufferAllocator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A runner: the process in which the SQL server has calls parsed and answered, several at once. It enforces no limit
 * on itself, since DuckDB can crash, ignore an interrupt, or take memory that it does not count. The server kills it instead.
 *
 * <p>Its arguments are its private directory and the server's socket. Its {@link Setup} comes on standard input.
 */
public final class RunnerMain {
    static {
        // Before anything that takes time, since the server counts the silence from the start.
        Heartbeat.start();
    }

    /** Logging must be set up before several threads ask for it. */
    private static final Logger LOG = LoggerFactory.getLogger(RunnerMain.class);

    private RunnerMain() {}

    public static void main(String[] arguments) throws IOException {
        ProcessDefaults.pin();
        ignoreRequestsToStop();
        Path directory = Path.of(arguments[0]);
        BufferedReader fromServer = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        try {
            Setup setup = Setup.parse(requireNonNull(fromServer.readLine()));
            List<Link> links = new ArrayList<>();
            while (links.size() < setup.calls()) {
                links.add(new Link(SocketChannel.open(UnixDomainSocketAddress.of(arguments[1]))));
            }
            GrantedSettings settings =
                    new GrantedSettings(new Link(SocketChannel.open(UnixDomainSocketAddress.of(arguments[1]))));
            ServedCuts cuts = new ServedCuts(new Link(SocketChannel.open(UnixDomainSocketAddress.of(arguments[1]))));
            ExecutorService threads = EngineThreads.newPool("sql-call");

            threads.execute(orEnd(directory, () -> {
                ServerServiceDefinition flight = start(setup, settings, cuts, links.get(0), threads);
                Callers callers = new Callers(setup);
                HeapTrimmer heap = new HeapTrimmer();
                links.forEach(link -> threads.execute(orEnd(
                        directory,
                        () -> serve(flight, callers, link, work -> threads.execute(orEnd(directory, work)), heap))));
            }));
            // This ends when the server does, however that happens, and whatever the query is doing.
            fromServer.transferTo(Writer.nullWriter());
            delete(Path.of(setup.copies().directory()));
        } catch (IOException | RuntimeException e) {
            LOG.error("A runner has lost its server", e);
        } finally {
            end(directory, 0);
        }
    }

    /**
     * A terminal or a service manager signals the server and its runners together. The server then gives running queries their grace,
     * and its end ends the runners. The classes are found by name because the compiler warns of any other use of them.
     */
    private static void ignoreRequestsToStop() {
        try {
            Class<?> signal = Class.forName("sun.misc.Signal");
            Class<?> handler = Class.forName("sun.misc.SignalHandler");
            for (String name : List.of("TERM", "INT")) {
                signal.getMethod("handle", signal, handler)
                        .invoke(
                                null,
                                signal.getConstructor(String.class).newInstance(name),
                                handler.getField("SIG_IGN").get(null));
            }
        } catch (ReflectiveOperationException e) {
            LOG.warn("A signal to this runner will end its query at once", e);
        }
    }

    /** A dead server shows on both the socket and standard input. Neither thread may halt while the other deletes. */
    private static synchronized void end(Path directory, int exitCode) {
        try {
            delete(directory);
        } finally {
            Runtime.getRuntime().halt(exitCode);
        }
    }

    private static void delete(Path directory) {
        try {
            Disk.deleteTree(directory);
        } catch (IOException e) {
            LOG.warn("Could not delete {}", directory, e);
        }
    }

    private interface Work {
        void run() throws Exception;
    }

    private static Runnable orEnd(Path directory, Work work) {
        return () -> {
            try {
                work.run();
            } catch (EOFException | SocketException serverIsGone) {
                // The main thread cleans up.
            } catch (Throwable failure) {
                LOG.error("A runner failed", failure);
                end(directory, 1);
            }
        };
    }

    /** Each call gets another thread, so that this one hears its signals. */
    private static void serve(
            ServerServiceDefinition flight, Callers callers, Link link, Consumer<Work> threads, HeapTrimmer heap)
            throws IOException {
        link.write(Ending.OK);
        CallControl control = new CallControl(link);
        while (true) {
            Link.Signal signal = link.readSignal();
            if (signal != Link.Signal.CALL) {
                control.receive(signal);
                continue;
            }
            Request request = link.readRequest();
            control = new CallControl(link);
            Context context = Context.current().withValue(CallControl.KEY, control);
            threads.accept(() -> context.call(() -> {
                link.write(InnerCall.serve(flight, request, () -> callers.of(request), link::write));
                heap.trimIfGrown();
                return true;
            }));
        }
    }

    private static ServerServiceDefinition start(
            Setup setup, GrantedSettings settings, ServedCuts cuts, Link any, ExecutorService threads)
            throws IOException {
        // Each of these takes a good part of a second, mostly to unpack or to load code.

        CompletableFuture<Void> libraries = CompletableFuture.runAsync(NativeLibraries::loadAll, threads);
        CompletableFuture<Void> fileStores = CompletableFuture.runAsync(RunnerMain::warmUpFileStores, threads);
        Stores stores =
                new Stores(StoreSettings.following(settings).confinedTo(AllowedLocations.of(setup.locations())));
        Sandbox sandbox = new Sandbox(setup.maxSpillMib());
        SqlEngine engine = new SqlEngine(stores, setup.perQuery(), sandbox);

        BufferAllocator results = ArrowMemory.newAllocator();
        QueryProducer producer = new QueryProducer(
                new Queries(
                        engine,
                        new SqlEngine(stores, setup.inACrowd(), sandbox),
                        new Prefetcher(stores),
                        results,
                        stores,
                        settings,
                        cuts),
                results);
        ServerServiceDefinition flight = InnerCall.serviceOf(producer, Caller.KEY, Caller.class, threads);
        new CopySharing(setup.copies()).join();
        libraries.join();
        warmUp(flight, any);
        fileStores.join();
        return flight;
    }

    /** Without recorded classes this takes seconds, which a server of local tables would never win back. */
    private static void warmUpFileStores() {
        if (ClassArchive.ofThisProcess()
                .filter(archive -> Files.exists(archive.file()))
                .isPresent()) {
            for (FileStore.Provider provider : ServiceLoader.load(FileStore.Provider.class)) {
                try {
                    provider.warmUp();
                } catch (IOException | RuntimeException e) {
                    LOG.info("Could not warm up a file store, so the first query is slower", e);
                }
            }
        }
    }

    /** A whole call, since reading a ticket and writing a result load as much code as the engine does. It names no table, so nothing crosses the link. */
    private static void warmUp(ServerServiceDefinition flight, Link link) {
        Request request = new Request(
                flight.getServiceDescriptor().getName() + "/DoGet",
                Map.of(),
                List.of(Statement.plain("SELECT now(), 'a', sum(1)")
                        .ticket(null, false)
                        .serialize()
                        .array()));
        Caller nobody = new Caller(request, null, JavaClient.of(request), new CallControl(link));
        Ending ending = InnerCall.serve(flight, request, () -> nobody, message -> {});
        if (!ending.isOk()) {
            throw ending.asException();
        }
    }
}
