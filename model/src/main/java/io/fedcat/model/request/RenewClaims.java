package io.fedcat.model.request;

import io.fedcat.model.Limits;
import java.util.List;

/** Gives each of these claims that is still live its full lifetime again. The receipt names the others. */
public record RenewClaims(List<Long> tokens) implements Request<Receipt.Renewed> {
    public static final int MAX_TOKENS = 4096;

    public RenewClaims {
        tokens = Limits.some("tokens", tokens, MAX_TOKENS);
    }
}
