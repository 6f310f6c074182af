package io.fedcat.cli.support;

import io.fedcat.model.error.Problem;
import io.fedcat.model.request.Outcome;
import org.jspecify.annotations.Nullable;

/** An expected end of a command, other than success. */
public final class CommandFailure extends RuntimeException {
    private final ExitCode exitCode;
    private final @Nullable Object answer;

    CommandFailure(ExitCode exitCode, String message, @Nullable Object answer) {
        super(message, null, false, false);
        this.exitCode = exitCode;
        this.answer = answer;
    }

    static CommandFailure of(Problem problem) {
        return new CommandFailure(ExitCode.of(problem.code()), problem.toString(), problem);
    }

    static CommandFailure of(Outcome.Refused<?> refused) {
        return new CommandFailure(
                ExitCode.REFUSED, "refused: " + refused.code().label() + ": " + refused.message(), refused);
    }

    /** @param advice how to find out what happened */
    public static CommandFailure of(Outcome.Unknown<?> unknown, String advice) {
        return new CommandFailure(
                ExitCode.UNKNOWN,
                "the outcome of request %s is unknown: %s%n%s".formatted(unknown.id(), unknown.message(), advice),
                unknown);
    }

    /** For a change that has no request id, and that may have reached the catalog. */
    public static CommandFailure unconfirmed(Problem problem, String advice) {
        return new CommandFailure(
                ExitCode.UNKNOWN,
                "the change may have been saved, or may be yet: %s%n%s".formatted(problem.message(), advice),
                problem);
    }

    public ExitCode exitCode() {
        return exitCode;
    }

    /** What the catalog or its client said, for {@code --json}. */
    @Nullable
    Object answer() {
        return answer;
    }
}
