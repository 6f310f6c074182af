package io.fedcat.server.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A file in the data directory is damaged. A starting node exits with the status of a failed disk, and not of a mistake. */
public final class DamagedDataException extends IOException {
    private static final long serialVersionUID = 1;

    public DamagedDataException(String what, @Nullable Throwable cause) {
        super(what + " is damaged", cause);
    }
}
