package io.fedcat.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Reads the files by which a client and a node know each other, which happens for each connection. */
public final class SecretFiles {
    private SecretFiles() {}

    /**
     * @throws CatalogException {@code unauthenticated} if the file is missing or forbidden. Otherwise {@code unavailable},
     *     since the failure may pass, as does having too many files open.
     */
    public static String read(Path file, String expected) {
        try {
            return new String(Files.readAllBytes(file), UTF_8);
        } catch (IOException e) {
            boolean misconfigured = e instanceof NoSuchFileException || e instanceof AccessDeniedException;
            ErrorCode code = misconfigured ? ErrorCode.UNAUTHENTICATED : ErrorCode.UNAVAILABLE;
            throw code.exception("expected %s in %s; found %s", expected, file, e);
        }
    }
}
