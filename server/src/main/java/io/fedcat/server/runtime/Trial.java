package io.fedcat.server.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/** A number that a trial changes while the node runs, by writing NAME=VALUE,... to the file that fedcat.trials names. */
public final class Trial {
    private static final List<Trial> ALL = new CopyOnWriteArrayList<>();

    static {
        String file = System.getProperty("fedcat.trials");
        if (file != null) {
            Thread reader = new Thread(() -> follow(Path.of(file)), "fedcat-trials");
            reader.setDaemon(true);
            reader.start();
        }
    }

    private final String name;
    private final int usual;
    private volatile int value;

    public Trial(String name, int usual) {
        this.name = name;
        this.usual = usual;
        this.value = usual;
        ALL.add(this);
    }

    public int get() {
        return value;
    }

    private static void follow(Path file) {
        while (true) {
            try {
                String[] settings = Files.readString(file).strip().split(",", -1);
                for (Trial trial : ALL) {
                    int next = trial.usual;
                    for (String setting : settings) {
                        if (setting.startsWith(trial.name + "=")) {
                            next = Integer.parseInt(setting.substring(trial.name.length() + 1));
                        }
                    }
                    trial.value = next;
                }
            } catch (IOException notYet) {
                // It keeps its values.
            }
            LockSupport.parkNanos(100_000_000);
        }
    }
}
