package io.fedcat.cli.support;

import io.fedcat.model.error.ErrorCode;

/** How a command can fail. Scripts may branch on the numbers. */
public enum ExitCode {
    FAILED(1),
    USAGE(2),
    REFUSED(3),
    UNKNOWN(4),
    UNAVAILABLE(5),
    /** In place of {@link #USAGE} and {@link #REFUSED}, which say that nothing has changed, once something has. */
    PARTLY_DONE(6),
    /** A check has found no fault, and cannot rule one out. */
    UNCERTAIN(7),
    /** All that fedcat can do is done, and the result is not whole. The output names the rest. */
    OUT_OF_REACH(8);

    private final int number;

    ExitCode(int number) {
        this.number = number;
    }

    static ExitCode of(ErrorCode code) {
        return switch (code) {
            case MALFORMED, TOO_LARGE, ID_REUSED -> USAGE;
            case UNAVAILABLE, OVERLOADED -> UNAVAILABLE;
            case INTERNAL, UNKNOWN_ROUTE -> FAILED;
            default -> REFUSED;
        };
    }

    public int number() {
        return number;
    }

    /** A failure that ends the command with this code and message, and no stack trace. */
    public CommandFailure failure(String message) {
        return new CommandFailure(this, message, null);
    }
}
