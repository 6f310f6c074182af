package io.fedcat.model.error;

/** Carries a {@link Problem} to whoever reports it. It is an expected event, so it has no stack trace. */
public final class CatalogException extends RuntimeException {
    private final Problem problem;

    public CatalogException(Problem problem) {
        super(problem.toString(), null, false, false);
        this.problem = problem;
    }

    public Problem problem() {
        return problem;
    }

    public ErrorCode code() {
        return problem.code();
    }
}
