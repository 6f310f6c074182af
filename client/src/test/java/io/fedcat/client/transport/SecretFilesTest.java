package io.fedcat.client.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretFilesTest {
    @Test
    void onlyAMissingOrForbiddenFileIsBlamedOnTheCredential(@TempDir Path directory) {
        assertThat(failureOf(directory.resolve("absent"))).isEqualTo(ErrorCode.UNAUTHENTICATED);
        assertThat(failureOf(directory)).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    private static ErrorCode failureOf(Path file) {
        return Problem.of(catchThrowable(() -> SecretFiles.read(file, "a credential")))
                .code();
    }
}
