package io.fedcat.server.state;

import io.fedcat.catalog.Command;
import io.fedcat.model.access.Identity;
import io.fedcat.model.request.Submission;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One client's request as it was read from a log entry, before the request itself is parsed. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record LoggedRequest(long stampMs, Identity sender, byte[] submission) {
    /** @param parsed spares parsing the request again, but only if it was decoded from exactly the logged bytes */
    Command command(@Nullable Submission parsed) {
        Submission logged =
                parsed != null && Arrays.equals(parsed.bytes(), submission) ? parsed : Submission.decode(submission);
        return Command.Submit.of(stampMs, logged, sender);
    }
}
