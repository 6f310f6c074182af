package io.fedcat.engines.flight.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.data.disk.ClassArchive;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Keeps the {@link ClassArchive} of the server and its runners up to date, from a runner that has served. Without one, it does nothing. */
final class RecordedClasses implements AutoCloseable {

    private static final long LOOK_EVERY_S = 5;

    private static final Pattern IN_HIERARCHY = Pattern.compile("--([\\w.$]+)/(?:null|0x\\p{XDigit}+)(?:\\s|$)");

    private final @Nullable ClassArchive archive = ClassArchive.ofThisProcess().orElse(null);

    /** Each runner's list of the classes that it has loaded, with its length at the last look. */
    private final Map<Path, Long> lists = new ConcurrentHashMap<>();

    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("sql-record-classes", true));

    @SuppressWarnings("FutureReturnValueIgnored") // It repeats until it is shut down.
    RecordedClasses() {

        if (archive != null && Files.isWritable(archive.file().resolveSibling(""))) {
            ClassArchive into = archive;
            thread.scheduleWithFixedDelay(() -> look(into), LOOK_EVERY_S, LOOK_EVERY_S, SECONDS);
        } else {
            thread.shutdown();
        }
    }

    /** The options of a runner that has this directory. */
    List<String> optionsFor(Path directory) {
        List<String> options = new ArrayList<>();
        if (archive != null && Files.exists(archive.file())) {
            options.addAll(List.of("-XX:SharedArchiveFile=" + archive.file(), "-Xlog:cds*=off"));
        }
        if (!thread.isShutdown()) {
            options.add("-XX:DumpLoadedClassList=" + listIn(directory));
        }
        return options;
    }

    /** The runner that has this directory serves calls. */
    void noteInUse(Path directory) {
        if (!thread.isShutdown()) {
            lists.putIfAbsent(listIn(directory), 0L);
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private static Path listIn(Path directory) {
        return directory.resolve("classes.list");
    }

    private void look(ClassArchive into) {
        lists.keySet().removeIf(Files::notExists);
        try {
            for (Map.Entry<Path, Long> list : lists.entrySet()) {
                long length = list.getKey().toFile().length();
                if (into.lacksMuchOf(list.setValue(length), length)) {
                    String loaded = Files.readString(list.getKey());
                    Set<String> listed = loaded.lines()
                            .map(line -> line.replaceFirst(" .*", ""))
                            .collect(Collectors.toSet());
                    into.record(
                            loaded,
                            ownClasses().filter(name -> !listed.contains(name)).collect(Collectors.joining("\n")));
                }
            }
        } catch (IOException | JMException e) {
            LoggerFactory.getLogger(RecordedClasses.class)
                    .info("Could not record classes, so runners start more slowly: {}", e.toString());
            thread.shutdown();
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    private static Stream<String> ownClasses() throws JMException {
        Object hierarchy = ManagementFactory.getPlatformMBeanServer()
                .invoke(
                        new ObjectName("com.sun.management:type=DiagnosticCommand"),
                        "vmClassHierarchy",
                        new Object[] {new String[0]},
                        new String[] {String[].class.getName()});
        return IN_HIERARCHY
                .matcher(hierarchy.toString())
                .results()
                .map(found -> found.group(1).replace('.', '/'))
                .distinct();
    }
}
