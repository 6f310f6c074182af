package io.fedcat.server.storage;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.codec.Json;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.error.CatalogException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A node's directory, locked for one process, and marked with whose it is. */
public final class DataDirectory implements AutoCloseable {

    private static final String IDENTITY = "identity.json";
    private static final String IDENTITY_DRAFT = "identity.tmp";
    private static final String LOCK = "lock";
    private static final Set<PosixFilePermission> OF_OWNER = PosixFilePermissions.fromString("rwx------");
    private static final Set<String> NOT_DATA = Set.of(LOCK, IDENTITY_DRAFT, "lost+found");

    /** Names that no other program uses. An operator who named the wrong directory must not be told to empty it. */
    private static final List<String> SIGNS_OF_A_NODE = List.of("term/vote", "log-end");

    /**
     * @param format the highest level that the catalog on this disk has had, so that an earlier release refuses the disk at its start
     * @param founders the first voters, if this directory was made by founding
     * @param checksum of the cluster, the member and the founders, so that damage is not taken for a mistake in the configuration
     */
    record Identity(
            int format,
            String cluster,
            Member member,
            List<Member> founders,
            @Omittable long checksum) {}

    /** Puts a new directory's first contents in it. */
    public interface Contents {
        Contents NONE = directory -> {};

        void writeTo(Path directory) throws IOException;
    }

    private final Path path;
    private final FileChannel lock;
    private volatile Identity identity;

    private DataDirectory(NodeConfig config, List<Member> founders, FormatLevel level, Contents contents)
            throws IOException {
        path = Files.createDirectories(Path.of(config.dataDir())).toAbsolutePath();
        lock = FileChannel.open(path.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (lock.tryLock() == null) {
                throw new IOException("Another process is using " + path + ". Stop it first.");
            }
            if (!Files.exists(path.resolve(IDENTITY))) {
                if (founders.isEmpty()
                        && SIGNS_OF_A_NODE.stream().map(path::resolve).anyMatch(Files::exists)) {
                    throw new DamagedDataException(
                            path + ", which holds a node's files but no " + IDENTITY + ",", null);
                }
                mark(
                        new Identity(
                                level.number(),
                                config.cluster(),
                                config.member(),
                                founders,
                                checksum(config.cluster(), config.member(), founders)),
                        contents);
            } else if (!founders.isEmpty()) {
                throw new IOException(
                        path + " belongs to a cluster already. Founding happens once; just start the node.");
            }
            identity = readIdentity(config);
            keepPrivate();
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    /** Makes this node one of the first voters of a new cluster, together with its configured peers. */
    public static void found(NodeConfig config) throws IOException {
        found(config, FormatLevel.NEWEST);
    }

    /** Likewise. The catalog will begin at this level, if this node leads first. */
    public static void found(NodeConfig config, FormatLevel level) throws IOException {
        found(config, level, Contents.NONE);
    }

    /** The directory is marked last, so that no node starts on a part of these contents. */
    public static void found(NodeConfig config, FormatLevel level, Contents contents) throws IOException {
        if (config.replica()) {
            throw new IOException("A read replica founds nothing. Just start it.");
        }
        new DataDirectory(config, foundersOf(config), level, contents).close();
    }

    public static List<Member> foundersOf(NodeConfig config) {
        return Stream.concat(Stream.of(config.member()), config.peers().stream())
                .sorted(Comparator.comparing(Member::name))
                .toList();
    }

    /** Opens the directory. An empty one makes a node that can only join a cluster, never found one. */
    public static DataDirectory open(NodeConfig config) throws IOException {
        return new DataDirectory(config, List.of(), FormatLevel.OLDEST, Contents.NONE);
    }

    /** The voters until the log names others. Empty unless the directory was made by {@link #found}. */
    public List<Member> founders() {
        return identity.founders();
    }

    /** The level at which it was founded, until the catalog has had a higher one. */
    public FormatLevel level() {
        return new FormatLevel(identity.format());
    }

    /** From now on, a release that lacks this level does not start here. */
    public void raiseTo(FormatLevel level) throws IOException {
        Identity was = identity;
        if (!level().has(level)) {
            Identity raised = new Identity(level.number(), was.cluster(), was.member(), was.founders(), was.checksum());
            write(raised);
            identity = raised;
        }
    }

    /** A subdirectory that is sure to outlast a power loss. */
    public Path subdirectory(String name) throws IOException {
        Path subdirectory = Files.createDirectories(path.resolve(name));
        makePrivate(subdirectory);
        sync(path);
        return subdirectory;
    }

    /**
     * A node's files hold every table's definition, the grants and the keys' hashes. The root of a volume often belongs to
     * another user, and then each entry in it is made private instead.
     */
    private void keepPrivate() throws IOException {
        if (!makePrivate(path)) {
            try (Stream<Path> entries = Files.list(path)) {
                entries.forEach(DataDirectory::makePrivate);
            }
        }
    }

    /** Returns false if the file system does not let this process do so. */
    private static boolean makePrivate(Path entry) {
        try {
            Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(entry);
            if (permissions.retainAll(OF_OWNER)) {
                Files.setPosixFilePermissions(entry, permissions);
            }
            return true;
        } catch (IOException | UnsupportedOperationException notAllowed) {
            return false;
        }
    }

    /** Forces a file's contents, or a directory's entries, to disk. */
    public static void sync(Path fileOrDirectory) throws IOException {
        try (FileChannel channel = FileChannel.open(fileOrDirectory, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    /** Gives a file these contents durably, or leaves it as it was. */
    public static void replace(Path file, byte[] contents) throws IOException {
        Path draft = Files.write(file.resolveSibling(file.getFileName() + ".tmp"), contents);
        sync(draft);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        sync(file.resolveSibling(""));
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    private void mark(Identity newIdentity, Contents contents) throws IOException {
        try (Stream<Path> files = Files.list(path)) {
            if (!files.allMatch(file -> NOT_DATA.contains(file.getFileName().toString()))) {
                throw new IOException(path + " holds files but no " + IDENTITY
                        + ". Name an empty directory; the node will catch up from the others.");
            }
        }
        contents.writeTo(path);
        write(newIdentity);
        sync(requireNonNull(path.getParent()));
    }

    private void write(Identity newIdentity) throws IOException {
        Path draft = Files.write(path.resolve(IDENTITY_DRAFT), Json.write(newIdentity));
        sync(draft);
        Files.move(draft, path.resolve(IDENTITY), StandardCopyOption.ATOMIC_MOVE);
        sync(path);
    }

    private Identity readIdentity(NodeConfig config) throws IOException {
        Identity found;
        try {
            found = Json.readReply(Files.readAllBytes(path.resolve(IDENTITY)), Identity.class);
        } catch (CatalogException e) {
            throw damaged(e);
        }
        if (!new FormatLevel(found.format()).isSupported()) {
            throw new IOException(
                    "Expected disk format %s to %s in %s; found %d. Run the release that wrote it, and see docs/upgrading.md."
                            .formatted(FormatLevel.OLDEST, FormatLevel.NEWEST, path, found.format()));
        }
        if (found.checksum() != checksum(found.cluster(), found.member(), found.founders())) {
            throw damaged(null);
        }
        if (!found.cluster().equals(config.cluster()) || !found.member().equals(config.member())) {
            throw new IOException(
                    "Expected %s to belong to %s of cluster %s; found %s of cluster %s. Check the configuration."
                            .formatted(path, config.member(), config.cluster(), found.member(), found.cluster()));
        }
        return found;
    }

    private IOException damaged(@Nullable Throwable cause) {
        return new DamagedDataException(path.resolve(IDENTITY).toString(), cause);
    }

    private static long checksum(String cluster, Member member, List<Member> founders) {
        CRC32C crc = new CRC32C();
        crc.update(Json.write(List.of(cluster, member, founders)));
        return crc.getValue();
    }
}
