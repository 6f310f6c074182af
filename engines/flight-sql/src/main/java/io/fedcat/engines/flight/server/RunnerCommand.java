package io.fedcat.engines.flight.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.row.NestedHeap;
import io.fedcat.engines.duckdb.CopySharing;
import io.fedcat.engines.flight.arrow.ArrowMemory;
import io.fedcat.engines.flight.link.Setup;
import io.fedcat.engines.flight.runner.Environment;
import io.fedcat.engines.flight.runner.RunnerMain;
import io.fedcat.engines.flight.walls.View;
import io.fedcat.engines.flight.walls.Walls;
import io.fedcat.stores.location.AllowedLocations;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/** How a runner's JVM is started, and how much memory it may have. */
record RunnerCommand(
        Function<CopySharing.Room, Setup> setup,
        CopiesDirectory copies,
        RecordedClasses classes,
        QueryLimits limits,
        StoreSecrets secrets,
        Callers callers,
        AllowedLocations locations,
        Optional<Walls> walls) {
    /** What a runner may have besides its query's memory: the JVM, its heap, and the batches of a result. */
    static final long OVERHEAD_MIB = 768;

    /** The exit code of a JVM under {@code -XX:+ExitOnOutOfMemoryError}. */
    static final int HEAP_WAS_FULL = 3;

    private static final long MIN_HEAP_MIB = 512;

    /** The server's options that a runner gets too. Sizes are the runner's own, and an agent or JMX would find its port taken. */
    private static final Pattern INHERITED = Pattern.compile(
            "-D(?!com\\.sun\\.management).*|--add-opens.*|-XX:(TieredStopAtLevel|ActiveProcessorCount)=.*",
            Pattern.DOTALL);

    /** The variables that a runner gets: those of the system, and those by which the stores' own libraries find their way. */
    private static final Pattern PASSED_VARIABLES = Pattern.compile(
            "FEDCAT_ZONE|PATH|HOME|USER|LANG|LANGUAGE|TZ|TZDIR|JAVA_HOME|LOCPATH|LOCALE_ARCHIVE|GLIBC_TUNABLES|(?i:\\w+_proxy)"
                    + "|(LC|LD|DYLD|MALLOC|SSL_CERT|AWS|GOOGLE|GCE|GCLOUD|CLOUDSDK|HADOOP)_\\w+|KRB5\\w+|PG(PASSFILE|SERVICEFILE|SYSCONFDIR)");

    long maxResidentMib() {
        return limits.perQuery().memoryMib() + OVERHEAD_MIB;
    }

    /** Most of what lies beyond the overhead is memory that DuckDB has freed, and takes again for the next query. */
    long maxIdleMib() {
        return OVERHEAD_MIB + limits.perQuery().memoryMib() / 4;
    }

    /** A runner that has more is joined by no further call. */
    long maxSharedMib() {
        return OVERHEAD_MIB + limits.perQuery().memoryMib() * 3 / 4;
    }

    /** What a runner that started now would see, if they are confined. */
    Optional<View> view() throws IOException {
        return walls.isPresent() ? Optional.of(walls.get().view()) : Optional.empty();
    }

    /** @param directory a private one, which takes all that the runner writes */
    Process start(Path directory, Path socket, Optional<View> view) throws IOException {
        // An option may hold a password that the server got from its environment, and any user can read a command line.
        Path options = Files.write(
                directory.resolve("jvm.options"),
                options(directory).stream().map(RunnerCommand::quoted).toList(),
                Charset.forName(System.getProperty("native.encoding")));
        List<String> java = List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + options,
                RunnerMain.class.getName(),
                directory.toString(),
                socket.toString());
        ProcessBuilder builder = new ProcessBuilder(
                        view.map(seen -> Walls.around(seen, java)).orElse(java))
                .redirectError(Redirect.INHERIT);
        builder.environment()
                .keySet()
                .removeIf(name -> !PASSED_VARIABLES.matcher(name).matches() || StoreSecrets.isSecret(name));
        byte[] line = (setup.apply(copies.room()).line() + "\n").getBytes(UTF_8);
        Process process = builder.start();
        try {
            process.getOutputStream().write(line);
            process.getOutputStream().flush();
        } catch (IOException e) {
            process.destroyForcibly();
            throw e;
        }
        return process;
    }

    private List<String> options(Path directory) {
        List<String> options = new ArrayList<>();
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(INHERITED.asMatchPredicate())
                .filter(option ->
                        StoreSecrets.AWS_KEYS.keySet().stream().noneMatch(key -> option.startsWith("-D" + key + "=")))
                .forEach(options::add);
        options.addAll(classes.optionsFor(directory));
        options.addAll(List.of(
                ArrowMemory.JVM_OPTION,
                Environment.JVM_OPTION,
                "--enable-native-access=ALL-UNNAMED",
                "-Xms64m",
                "-Xmx%sm".formatted(Math.max(MIN_HEAP_MIB, limits.perQuery().memoryMib() / 2)),
                "-D%s=true".formatted(NestedHeap.EXPENDABLE_PROPERTY),
                // DuckDB's driver gives a nested timestamp only as local time.
                "-Duser.timezone=UTC",
                // A pause holds up all of the runner's queries, so the heap is collected and trimmed beside them.
                "-XX:+UseG1GC",
                "-XX:ParallelGCThreads=" + Math.min(4, Runtime.getRuntime().availableProcessors()),
                "-XX:+ExplicitGCInvokesConcurrent",
                "-XX:MaxNewSize=96m",
                // Many runners are seldom used, and would keep the heap of their first queries.
                "-XX:G1PeriodicGCInterval=20000",
                "-XX:MinHeapFreeRatio=20",
                "-XX:MaxHeapFreeRatio=50",
                // Only loops over rows repay the optimising compiler.
                "-XX:Tier4InvocationThreshold=100000",
                "-XX:Tier4MinInvocationThreshold=20000",
                "-XX:Tier4CompileThreshold=200000",
                "-XX:Tier4BackEdgeThreshold=400000",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:-UsePerfData",
                "-XX:+DisplayVMOutputToStderr",
                // A caller can crash a runner at will, and must not fill the disk with reports or with dumps of its
                // rows.
                "-XX:-CreateCoredumpOnCrash",
                "-XX:ErrorFile=" + directory.resolve("crash.log"),
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                System.getProperty("java.class.path")));
        return options;
    }

    private static String quoted(String option) {
        return '"' + option.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + '"';
    }
}
