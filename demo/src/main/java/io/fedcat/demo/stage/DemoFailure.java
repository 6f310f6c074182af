package io.fedcat.demo.stage;

/** The demo cannot go on. The message says why, in a sentence for the user. */
public final class DemoFailure extends RuntimeException {
    public DemoFailure(String message) {
        super(message);
    }
}
