package io.fedcat.harness.simulation.machine;

import io.fedcat.data.error.StoreException;
import java.io.IOException;
import java.sql.SQLException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A place at which a process may be overtaken, frozen or killed, and at which a store may fail. New code has them by itself. */
public enum Point {
    /** Around a call of the client. */
    CATALOG,
    /** Around a call of a store's interface. */
    STORE,
    /** Inside a store, around a listing or a change of its files. */
    DISK,
    /** Inside a store, around the commit of a transaction. */
    TRANSACTION,
    /** Where a worker says that it has decided or staged something, and is about to act on it. Faults do most harm here. */
    BRINK;

    private static final Pattern USER_OF_STORES = Pattern.compile(
            "io/fedcat/(workers/|recovery/|scan/|engines/(?!rest/export/)|cli/|stores/(core/cache/|cached/|hold/|Stores)).*");
    private static final Pattern CLIENT = Pattern.compile("io/fedcat/client/(FedcatClient|HeldClaim|ClusterAdmin)");
    private static final Pattern STORE_INTERFACE =
            Pattern.compile("io/fedcat/stores/(\\w*Store|LogWriter|(\\w+/)*(\\w*Board|CacheDirectory))");
    private static final Pattern DISK_CALL = Pattern.compile("io/fedcat/data/disk/Disk(Files)?\\."
            + "(list|sync|create|delete|move|write|newOutputStream)\\w*|java/nio/channels/FileChannel\\.(write|force)");

    /** The kind of point that a call is, if any. Classes go by their internal names. */
    public static @Nullable Point of(String caller, String owner, String name, String descriptor, boolean isInterface) {
        if (USER_OF_STORES.matcher(caller).matches()) {
            if (CLIENT.matcher(owner).matches() && descriptor.endsWith("/CompletableFuture;")) {
                return CATALOG;
            }
            if (isInterface
                    && !name.equals("close")
                    && STORE_INTERFACE.matcher(owner).matches()) {
                return STORE;
            }
        }
        if (!caller.startsWith("io/fedcat/") || caller.startsWith("io/fedcat/data/disk/")) {
            return null;
        }
        if (owner.equals("java/sql/Connection") && name.equals("commit")) {
            return TRANSACTION;
        }
        return DISK_CALL.matcher(owner + "." + name).matches() ? DISK : null;
    }

    /** Rewritten code calls it. It throws what the call itself may throw. */
    public void reach(String where) throws IOException, SQLException {
        Machine machine = Machine.ofThisThread();
        if (machine != null && machine.reach(this, where)) {
            String message = "a simulated failure " + where;
            switch (this) {
                case DISK -> throw new IOException(message);
                case TRANSACTION -> throw new SQLException(message);
                case STORE, CATALOG, BRINK -> throw new StoreException(message);
            }
        }
    }
}
