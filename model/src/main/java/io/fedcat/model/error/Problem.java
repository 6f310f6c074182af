package io.fedcat.model.error;

/** An error as the API reports it. */
public record Problem(ErrorCode code, String message) {
    @Override
    public String toString() {
        return code.label() + ": " + message;
    }
}
