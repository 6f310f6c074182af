package io.fedcat.server.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Reference;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Asks Linux what a power loss would drop. For each mapped file it tells how many pages have yet to be written out. */
final class PageCache {
    private static final Path MAPPINGS = Path.of("/proc/self/smaps");

    private PageCache() {}

    /** Whether that works here. In memory-backed storage, for one, no page is ever clean. */
    static boolean showsSyncsIn(Path directory) throws IOException {
        if (!Files.isReadable(MAPPINGS)) {
            return false;
        }
        Path probe =
                Files.write(Files.createDirectory(directory.resolve("probe")).resolve("file"), new byte[1]);
        boolean showsDirt = !unsynced(probe).isEmpty();
        try (FileChannel file = FileChannel.open(probe)) {
            file.force(true);
        }
        return showsDirt && unsynced(probe).isEmpty();
    }

    /** The files at or under this path whose contents are not all on the disk. */
    static Set<String> unsynced(Path path) {
        List<MappedByteBuffer> mapped = new ArrayList<>();
        try (Stream<Path> files = Files.walk(path)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                try (FileChannel channel = FileChannel.open(file)) {
                    mapped.add(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size())
                            .load());
                }
            }
            return dirtyMappings(path.toRealPath().toString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            Reference.reachabilityFence(mapped);
        }
    }

    /** A mapping's first line ends in its file's name. Lines like "Private_Dirty: 4 kB" follow. */
    private static Set<String> dirtyMappings(String prefix) throws IOException {
        Set<String> dirty = new TreeSet<>();
        String file = "";
        for (String line : Files.readAllLines(MAPPINGS)) {
            if (!Character.isUpperCase(line.charAt(0))) {
                file = line.contains(prefix) && !line.endsWith("(deleted)") ? line.substring(line.indexOf(prefix)) : "";
            } else if (!file.isEmpty() && line.contains("_Dirty:") && !line.endsWith(" 0 kB")) {
                dirty.add(file);
            }
        }
        return dirty;
    }
}
