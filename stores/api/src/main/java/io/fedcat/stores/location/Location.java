package io.fedcat.stores.location;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.DiskFiles;
import io.fedcat.data.error.StoreException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a store is: an absolute path on the local disk, with or without {@code file:} before it, or an address whose
 * scheme names another kind of store. A relative path is refused, since it would name another store in each process.
 */
public record Location(String text) {
    /** The scheme of the stores on the local disk. */
    public static final String LOCAL = "file";

    private static final char LAST_ASCII = 0x7f;
    private static final Pattern SCHEME = Pattern.compile("([a-z][a-z0-9+.-]+):");

    public String scheme() {
        Matcher scheme = SCHEME.matcher(text);
        return scheme.lookingAt() ? scheme.group(1) : LOCAL;
    }

    public boolean isLocal() {
        return scheme().equals(LOCAL);
    }

    /** Whether a library such as DuckDB may be given the path: it is local, and no tenant can put a link on it. */
    public boolean mayBeOpenedByName() {
        return isLocal() && !Disk.isWalked(path());
    }

    /** The path of a local location. */
    public Path path() {
        requireSameNameInEveryProcess();
        return normalized();
    }

    /** Java encodes a path by the locale. Under another encoding than UTF-8, this process would use a directory that no other sees. */
    public void requireSameNameInEveryProcess() {
        if (isLocal() && text.chars().anyMatch(letter -> letter > LAST_ASCII)) {
            String encoding = System.getProperty("sun.jnu.encoding", "UTF-8");
            if (!encoding.matches("(?i)UTF-?8")) {
                throw new StoreException(
                        ("expected a locale with UTF-8, since the location '%s' has letters outside ASCII; found %s, in which it"
                                        + " names another directory. Start this process with LC_ALL=C.UTF-8")
                                .formatted(text, encoding));
            }
        }
    }

    private Path normalized() {
        Path path = asWritten();
        if (!path.isAbsolute()) {
            throw new StoreException("expected a location that is an absolute path; found '%s'".formatted(text));
        }
        return path.normalize();
    }

    /** Whether both name one store, however they are spelled. */
    public boolean isSameStore(Location other) {
        return (hasPath() && other.hasPath()) ? canonical().equals(other.canonical()) : equals(other);
    }

    /** Whether this is the other location or lies below it, however the two are spelled. */
    public boolean isWithin(Location other) {
        return (resolved() + "/").startsWith(other.resolved() + "/");
    }

    /** A path with its links followed, or a URL under its usual scheme. It has no slash at its end. */
    public String resolved() {
        return (hasPath() ? canonical().toString() : text.replaceFirst("^s3[an]:", "s3:")).replaceFirst("/+$", "");
    }

    /**
     * Whether a process that opens the other location may find this log there. It follows no link that such a process would refuse.
     * Brokers have many names, and so has a directory that is mounted twice.
     */
    public boolean mayBeReachedAt(Location other) {
        if (!isLocal() || !other.isLocal()) {
            return isSameButForHosts(other);
        }
        Optional<Object> own = directoryKey();
        return own.isEmpty() || own.equals(other.directoryKey());
    }

    private Optional<Object> directoryKey() {
        try {
            return DiskFiles.attributes(path()).map(BasicFileAttributes::fileKey);
        } catch (IOException | StoreException cannotBeOpened) {
            return Optional.empty();
        }
    }

    boolean isSameButForHosts(Location other) {
        return withoutHosts().equals(other.withoutHosts());
    }

    private String withoutHosts() {
        return text.replaceAll("//[^/]*|/?(\\?.*)?$", "");
    }

    private boolean hasPath() {
        return isLocal() && asWritten().isAbsolute();
    }

    private Path asWritten() {
        return Path.of(text.replaceFirst("^file:", ""));
    }

    private File canonical() {
        try {
            return normalized().toFile().getCanonicalFile();
        } catch (IOException e) {
            throw new StoreException("could not resolve " + text, e);
        }
    }

    @Override
    public String toString() {
        return text;
    }

    /** Brokers have many names. To take two logs for one only keeps more, while the opposite would lose a hold. */
    public boolean mayBeSameLog(Location other) {
        return isSameStore(other) || (!isLocal() && isSameButForHosts(other));
    }
}
