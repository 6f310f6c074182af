package io.fedcat.stores.iceberg.io;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.claim.FileToken;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.StoreMarker;
import io.fedcat.stores.location.Tenancy;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where a table's files go: {@code <location>/fedcat/<catalog id>-<table id>-<source>/}. A catalog never reuses
 * a table id, so no other table has a file there.
 */
public final class Layout {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final Pattern MANIFEST = Pattern.compile("-(\\d+)\\.avro$");

    private final String location;
    private final boolean isLocal;
    private final String home;
    private final @Nullable String marker;
    private volatile boolean created;

    public Layout(Tenancy tenancy) {
        this(tenancy.location(), tenancy.directoryName(), tenancy.identity());
    }

    private Layout(Location root, String directoryName, @Nullable String marker) {
        this.marker = marker;
        this.location = rootOf(root);
        this.home = location + "/fedcat/" + directoryName;
        // An object store has no directories.
        this.isLocal = root.isLocal();
        this.created = !isLocal;
    }

    /** A plain path or a URL, with no slash at its end. */
    public static String rootOf(Location location) {
        // A FileIO drops all that follows these, so every path below such a root would name the root itself.
        if (!location.isLocal()
                && (location.text().contains("?") || location.text().contains("#"))) {
            throw new StoreException(
                    "expected the location of a file store to have no '?' or '#'; found '%s'. Put options in the file that FEDCAT_STORES_FILE names"
                            .formatted(location));
        }
        return (location.isLocal() ? location.path().toString() : location.text()).replaceFirst("/+$", "");
    }

    public static String nameOf(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    public static long rowsOf(String manifest) {
        Matcher name = MANIFEST.matcher(manifest);
        if (!name.find()) {
            throw new StoreException("expected a manifest that a mover wrote; found " + manifest);
        }
        return Long.parseLong(name.group(1));
    }

    public String home() {
        return home;
    }

    public List<String> directories() {
        return List.of(dataDirectory(), metadataDirectory(), twins());
    }

    public String twins() {
        return home + "/twins/";
    }

    public String newTwin(String name) {
        createIfLocal(twins());
        return twins() + name;
    }

    public String dataDirectory() {
        return home + "/data/";
    }

    public String newDataFile(long token) {
        return newDataFile(token, "");
    }

    public String newDataFile(long token, String label) {
        return newFile("data", token, label + ".parquet");
    }

    public String newMetadataFile(long token, String suffix) {
        return newFile("metadata", token, suffix);
    }

    /** The name ends with the count of rows, since the collector has nothing else to check the manifest against. */
    public String newManifest(long token, long rows) {
        return newMetadataFile(token, "-" + rows + ".avro");
    }

    public String root() {
        return location;
    }

    public String metadataDirectory() {
        return home + "/metadata/";
    }

    public String fences() {
        return home + "/restores/";
    }

    public String newFence(long token) {
        createIfLocal(fences());
        return fences() + newName(token, ".fence");
    }

    public String keepMarks() {
        return home + "/kept/";
    }

    public String newKeepMark(long token) {
        createIfLocal(keepMarks());
        return keepMarks() + newName(token, ".keep");
    }

    public String rescued() {
        return home + "/rescued/";
    }

    public String newRescuedFile(long token) {
        createIfLocal(rescued());
        return rescued() + newName(token, ".parquet");
    }

    public String board() {
        return home + "/notices/";
    }

    public String newNote(String name) {
        createIfLocal(board());
        return board() + name;
    }

    public String badRecords() {
        return home + "/bad-records/";
    }

    public String newBadRecords(long token, String suffix) {
        createIfLocal(badRecords());
        return badRecords() + newName(token, suffix);
    }

    public String sums() {
        return home + "/sums/";
    }

    public String newSums(long schemaId, String suffix) {
        createIfLocal(sums());
        return sums() + schemaId + "-" + HexFormat.of().toHexDigits(RANDOM.nextLong()) + suffix;
    }

    public String signers() {
        return home + "/signers/";
    }

    public String newSigner(String name) {
        createIfLocal(signers());
        return signers() + name;
    }

    public String confirmations() {
        return home + "/confirmed/";
    }

    public String newConfirmation(long token, long rows) {
        createIfLocal(confirmations());
        return confirmations() + FileToken.prefix(token) + rows;
    }

    public String editNotes() {
        return home + "/edits/";
    }

    public String newEditNote(long token, String suffix) {
        createIfLocal(editNotes());
        return editNotes() + newName(token, suffix);
    }

    public boolean isOwn(String path) {
        return path.startsWith(home + "/");
    }

    /** Whether it is this source's directory of data files, at this location or at any other. */
    public boolean isDataDirectoryAnywhere(String directory) {
        return directory.endsWith(home.substring(location.length()) + "/data/");
    }

    /** This source's layout at the location of a directory that {@link #isDataDirectoryAnywhere} passes. */
    public Layout around(String dataDirectory) {
        String below = home.substring(location.length()) + "/data/";
        return new Layout(
                new Location(dataDirectory.substring(0, dataDirectory.length() - below.length())), nameOf(home), null);
    }

    public static boolean isMoversManifest(String path) {
        return MANIFEST.matcher(path).find();
    }

    /** A snapshot's path as the catalog holds it. */
    public String relative(String path) {
        return path.substring(location.length() + 1);
    }

    /** The catalog holds only the name of a mover's manifest, since a cut may list thousands. */
    public String resolveManifest(String path) {
        return path.contains("/") ? resolve(path) : metadataDirectory() + path;
    }

    public String resolve(String path) {
        return resolve(location, path);
    }

    public static String resolve(String location, String path) {
        if (!new Location(path).isLocal()) {
            return path;
        }
        String plain = path.replaceFirst("^file:", "");
        return plain.startsWith("/") ? Path.of(plain).toString() : location + "/" + plain;
    }

    public String inMetadata(String name) {
        return pathToWrite("metadata", name);
    }

    private String newFile(String directory, long token, String suffix) {
        return pathToWrite(directory, newName(token, suffix));
    }

    private String pathToWrite(String directory, String name) {
        if (!created) {
            createIfLocal(dataDirectory());
            createIfLocal(metadataDirectory());
            created = true;
        }
        return home + "/" + directory + "/" + name;
    }

    private static String newName(long token, String suffix) {
        return FileToken.prefix(token) + HexFormat.of().toHexDigits(RANDOM.nextLong()) + suffix;
    }

    /** Every directory of a file store is made here, so none is made in an empty mount point. */
    public void createIfLocal(String directory) {
        if (!isLocal) {
            return;
        }
        if (marker != null) {
            new StoreMarker(marker).requireIn(Path.of(location));
        }
        try {
            Disk.createDirectories(Path.of(directory));
        } catch (IOException e) {
            throw new StoreException("could not create " + home, e);
        }
    }

    /** Names the store in a failure of some work on it. */
    public <T> T attempt(String verb, Supplier<T> work) {
        try {
            return work.get();
        } catch (StoreException e) {
            throw e;
        } catch (RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not " + verb + " " + home, e);
        }
    }
}
