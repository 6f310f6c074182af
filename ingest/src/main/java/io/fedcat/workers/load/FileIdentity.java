package io.fedcat.workers.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.temporal.ChronoField;

/**
 * What tells a file from another with equal bytes. Two are the same file if either digest is equal.
 *
 * @param path of its real path. It outlasts a job's retry that writes the file once more.
 * @param node of its inode and its time. It outlasts a rename.
 */
record FileIdentity(String path, String node) {
    /** It is compared only between files of equal bytes. */
    private static final int LENGTH = 6;

    /** Nothing tells one pipe from another. */
    static final FileIdentity OF_A_PIPE = new FileIdentity(digestOf(LoadedFile.PIPE), digestOf(LoadedFile.PIPE));

    static FileIdentity of(Path file) throws IOException {
        String path = digestOf(file.toRealPath().toString());
        if (!file.getFileSystem().supportedFileAttributeViews().contains("unix")) {
            return new FileIdentity(path, path);
        }
        FileTime written = Files.getLastModifiedTime(file);
        // The files of an archive share a time of whole seconds, and one may get the inode of another that was deleted.
        Object unpacked = written.toInstant().get(ChronoField.NANO_OF_SECOND) == 0 ? birthOf(file, written) : "";
        return new FileIdentity(path, digestOf(Files.getAttribute(file, "unix:ino") + " " + written + " " + unpacked));
    }

    /** Where no time of creation is kept, Java gives that of writing. The inode's last change must then do, though a rename is one. */
    private static Object birthOf(Path file, FileTime written) throws IOException {
        Object created = Files.getAttribute(file, "creationTime");
        return created instanceof FileTime time && time.toMillis() > 0 && !time.equals(written)
                ? created
                : Files.getAttribute(file, "unix:ctime");
    }

    static FileIdentity parse(String text) {
        return new FileIdentity(text.substring(0, LENGTH), text.substring(LENGTH));
    }

    String text() {
        return path + node;
    }

    boolean isSameFileAs(FileIdentity other) {
        return path.equals(other.path) || node.equals(other.node);
    }

    private static String digestOf(String text) {
        return Section.digestOf(text).substring(0, LENGTH);
    }
}
