package io.fedcat.data.disk;

import io.fedcat.data.error.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Who may be able to change the directories of a store: root, this process's user, and the owner of the listed directory above them. Anybody else
 * could put a pipe there after any check, and neither Java nor SQLite can open a name without waiting for a pipe's other end.
 */
final class Keepers {
    private static final Set<String> ALWAYS = Set.copyOf(List.of("root", System.getProperty("user.name")));
    private static final Set<PosixFilePermission> FOREIGN_ENTRIES = PosixFilePermissions.fromString("-----x--x");

    private Keepers() {}

    /** Whatever the umask, a group may change it only if one may change its parent, and nobody else may. */
    static void create(Path directory) throws IOException {
        boolean forGroup = Files.getPosixFilePermissions(
                        directory.toAbsolutePath().resolveSibling(""))
                .contains(PosixFilePermission.GROUP_WRITE);
        Files.createDirectory(
                directory,
                PosixFilePermissions.asFileAttribute(
                        PosixFilePermissions.fromString(forGroup ? "rwxrwxr-x" : "rwxr-xr-x")));
    }

    /** @throws StoreException if another user may change a directory below a start */
    static void require(Path start, Path directory, PosixFileAttributes found) throws IOException {
        UserPrincipal owner = found.owner();
        String other;
        if (!ALWAYS.contains(owner.getName()) && !owner.equals(Files.getOwner(start)) && !isThisUser(owner)) {
            other = "its owner " + owner.getName();
        } else if (found.permissions().contains(PosixFilePermission.OTHERS_WRITE)) {
            other = "every user";
        } else if (found.permissions().contains(PosixFilePermission.GROUP_WRITE) && !isKeepersGroup(start, found)) {
            other = "the group " + found.group().getName();
        } else {
            return;
        }
        if (isPrivate(start)) {
            return;
        }
        throw new StoreException(
                ("expected only this user and the owner of %s to be able to change %s; found that %s can, and so could block this process."
                                + " Take that right away, or list that directory itself among the locations")
                        .formatted(start, directory, other));
    }

    /** Nobody else can then use a right on what lies below it. */
    private static boolean isPrivate(Path start) throws IOException {
        return Collections.disjoint(Files.getPosixFilePermissions(start), FOREIGN_ENTRIES);
    }

    /** A container's user may have no name. */
    private static boolean isThisUser(UserPrincipal owner) throws IOException {
        Path self = Path.of("/proc/self");
        return Files.exists(self) && owner.equals(Files.getOwner(self));
    }

    /** A group of the owner's name has no other member. One that may change the start is trusted anyway. */
    private static boolean isKeepersGroup(Path start, PosixFileAttributes found) throws IOException {
        if (found.group().getName().equals(found.owner().getName())) {
            return true;
        }
        PosixFileAttributes top = Files.readAttributes(start, PosixFileAttributes.class);
        return top.group().equals(found.group()) && top.permissions().contains(PosixFilePermission.GROUP_WRITE);
    }
}
