package io.fedcat.cli.support;

import org.jspecify.annotations.Nullable;

/** How a command's process ends. A job repeats a command that a signal has ended, so one that has succeeded must not end like that. */
public final class RunEnd {
    private static volatile @Nullable Thread holder;

    private RunEnd() {}

    /**
     * From here on, SIGTERM and Ctrl-C wait for the command, and the process exits with its code.
     *
     * @return false if one has come already
     */
    public static boolean outlastSignals() {
        if (!RunStart.isWithTheProcess()) {
            return true;
        }
        Thread command = Thread.currentThread();
        Thread hook = new Thread(() -> awaitEndOf(command), "fedcat-last-step");
        try {
            Runtime.getRuntime().addShutdownHook(hook);
        } catch (IllegalStateException signalled) {
            return false;
        }
        holder = hook;
        return true;
    }

    public static void exit(int code) {
        Thread hook = holder;
        try {
            if (hook != null) {
                Runtime.getRuntime().removeShutdownHook(hook);
            }
        } catch (IllegalStateException signalled) {
            Runtime.getRuntime().halt(code);
        }
        System.exit(code);
    }

    private static void awaitEndOf(Thread command) {
        try {
            command.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
