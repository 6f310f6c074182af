package io.fedcat.server.tls;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A value that is made from files, and made again when they change. Files that make no sense leave the last in force. */
public final class ReloadingValue<T> {
    private static final Logger LOG = LoggerFactory.getLogger(ReloadingValue.class);

    /** By their contents, because a mounted secret is swapped by a link and keeps no telling timestamp. */
    private static final long POLL_MS = 1000;

    private static final ScheduledExecutorService POLLER =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("fedcat-reload", true));

    public interface Parser<T> {
        T parse(List<String> contents) throws IOException, GeneralSecurityException;
    }

    private final List<String> files;
    private final Parser<T> parser;
    private final List<Consumer<T>> listeners = new CopyOnWriteArrayList<>();
    private List<String> contents;
    private String lastTrouble = "";
    private volatile T value;

    private ReloadingValue(List<String> files, Parser<T> parser) throws IOException, GeneralSecurityException {
        this.files = files;
        this.parser = parser;
        this.contents = read(files);
        this.value = parser.parse(contents);
    }

    public static <T> ReloadingValue<T> from(List<String> files, Parser<T> parser) throws IOException {
        try {
            ReloadingValue<T> reloaded = new ReloadingValue<>(files, parser);
            POLLER.scheduleWithFixedDelay(reloaded::poll, POLL_MS, POLL_MS, MILLISECONDS);
            return reloaded;
        } catch (GeneralSecurityException e) {
            throw new IOException("Cannot use " + files + ": " + e.getMessage(), e);
        }
    }

    public T get() {
        return value;
    }

    public void onChange(Consumer<T> listener) {
        listeners.add(listener);
    }

    private void poll() {
        try {
            List<String> now = read(files);
            if (!now.equals(contents)) {
                value = parser.parse(now);
                contents = now;
                LOG.info("Reloaded {}", files);
                listeners.forEach(listener -> listener.accept(value));
            }
            lastTrouble = "";
        } catch (IOException | GeneralSecurityException | RuntimeException e) {
            if (!e.toString().equals(lastTrouble)) {
                lastTrouble = e.toString();
                LOG.warn("Keeping what was last read from {}: {}", files, lastTrouble);
            }
        }
    }

    private static List<String> read(List<String> files) throws IOException {
        List<String> contents = new ArrayList<>();
        for (String file : files) {
            contents.add(Files.readString(Path.of(file)));
        }
        return contents;
    }
}
