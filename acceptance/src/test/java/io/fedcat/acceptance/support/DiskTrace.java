package io.fedcat.acceptance.support;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Watches or slows what a process does to its disk, through strace. */
public final class DiskTrace {
    private static final String DIRECTORY = "(?:AT_FDCWD<[^>]*>, )?";
    private static final Pattern WRITE = Pattern.compile(" (?:write|writev|pwrite64|ftruncate)\\(\\d+<([^>]+)>");
    private static final Pattern SYNC = Pattern.compile(" f(?:data)?sync\\(\\d+<([^>]+)>");
    private static final Pattern CREATE =
            Pattern.compile(" (?:mkdir(?:at)?|openat(?=.*O_CREAT))\\(" + DIRECTORY + "\"([^\"]+)\"");
    private static final Pattern RENAME =
            Pattern.compile(" rename\\w*\\(" + DIRECTORY + "\"([^\"]+)\", " + DIRECTORY + "\"([^\"]+)\"");

    private final Set<Path> known = new HashSet<>();
    private final Set<Path> unsyncedBytes = new HashSet<>();
    private final Set<Path> unsyncedNames = new HashSet<>();
    private final Set<String> problems = new TreeSet<>();

    private DiskTrace() {}

    public static boolean isPossible() throws InterruptedException {
        try {
            return new ProcessBuilder("strace", "-o", "/dev/null", "true")
                            .start()
                            .waitFor()
                    == 0;
        } catch (IOException notInstalled) {
            return false;
        }
    }

    /** A command's prefix. It records the calls that succeed, each as it ends. */
    public static List<String> writingTo(Path file) {
        return strace(
                "--output=" + file,
                "--successful-only",
                "--decode-fds=path",
                "--trace=/^(openat|mkdir.*|rename.*|write|writev|pwrite64|ftruncate|fsync|fdatasync)$");
    }

    /** A command's prefix. */
    public static List<String> delayingSyncs(Duration delay) {
        return strace(
                "--output=/dev/null",
                "--trace=fsync,fdatasync",
                "--inject=fsync,fdatasync:delay_exit=" + delay.toMillis() + "ms");
    }

    /** What a power loss could take from a directory that the traced process filled, and then left as it is now. */
    public static Set<String> unsynced(List<String> trace, Path dir) {
        DiskTrace disk = new DiskTrace();
        trace.forEach(line -> disk.replay(line, dir));
        disk.unsyncedBytes.stream()
                .filter(path -> path.startsWith(dir) && Files.exists(path))
                .forEach(path -> disk.problems.add("the bytes of " + path));
        disk.unsyncedNames.stream()
                .filter(path -> path.startsWith(dir) && Files.exists(path) && !path.endsWith("lock"))
                .forEach(path -> disk.problems.add("the name of " + path));
        return disk.problems;
    }

    private void replay(String line, Path dir) {
        calls(WRITE, line).forEach(call -> unsyncedBytes.add(Path.of(call.group(1))));
        calls(SYNC, line).forEach(call -> sync(Path.of(call.group(1))));
        calls(CREATE, line)
                .map(call -> Path.of(call.group(1)))
                .filter(known::add)
                .forEach(unsyncedNames::add);
        calls(RENAME, line)
                .filter(call -> call.group(1).startsWith(dir.toString()))
                .forEach(call -> rename(Path.of(call.group(1)), Path.of(call.group(2))));
    }

    private static Stream<MatchResult> calls(Pattern kind, String line) {
        return kind.matcher(line).results();
    }

    private void sync(Path path) {
        unsyncedBytes.remove(path);
        unsyncedNames.removeIf(name -> path.equals(name.getParent()));
    }

    /** A new name may reach the disk at once, so all that it names must be there already. */
    private void rename(Path from, Path to) {
        unsyncedNames.remove(from);
        Stream.concat(unsyncedBytes.stream(), unsyncedNames.stream())
                .filter(path -> path.startsWith(from))
                .forEach(path -> problems.add(path + ", when it was renamed to " + to));
        known.removeIf(path -> path.startsWith(from));
        known.add(to);
        unsyncedNames.add(to);
    }

    private static List<String> strace(String... options) {
        return Stream.concat(Stream.of("strace", "--follow-forks", "--seccomp-bpf"), Stream.of(options))
                .toList();
    }
}
