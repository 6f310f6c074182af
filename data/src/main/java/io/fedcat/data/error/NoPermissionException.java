package io.fedcat.data.error;

import java.nio.file.Path;

/** This process may not look at a file. That says nothing about whether the file is there. */
public final class NoPermissionException extends OutOfReachException {
    public NoPermissionException(String message, Throwable cause) {
        super(message, cause);
    }

    public NoPermissionException(Path path) {
        super(
                "the user '%s' has no permission to read %s. Check the owner and the mode of it, and of the directories above it"
                        .formatted(System.getProperty("user.name"), path));
    }
}
