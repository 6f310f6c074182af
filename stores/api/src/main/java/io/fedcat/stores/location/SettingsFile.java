package io.fedcat.stores.location;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.fedcat.data.error.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** The settings by prefix that a file has now, so that new credentials need no restart. It gives the same map until they change. */
public final class SettingsFile implements Supplier<SortedMap<String, Map<String, String>>> {
    public static final String VARIABLE = "FEDCAT_STORES_FILE";

    private static final System.Logger LOG = System.getLogger(SettingsFile.class.getName());
    private static final Duration READ_EVERY = Duration.ofSeconds(1);
    private static final ObjectMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private final Path file;
    private final AtomicLong readAtNanos = new AtomicLong(System.nanoTime());
    private volatile SortedMap<String, Map<String, String>> byPrefix;
    private volatile boolean unreadable;

    public SettingsFile(Path file) {
        this.file = file;
        this.byPrefix = read(file);
    }

    @Override
    public SortedMap<String, Map<String, String>> get() {
        long last = readAtNanos.get();
        long now = System.nanoTime();
        // A pipe can be read only once.
        if (now - last > READ_EVERY.toNanos() && readAtNanos.compareAndSet(last, now) && Files.isRegularFile(file)) {
            readAgain();
        }
        return byPrefix;
    }

    private void readAgain() {
        try {
            SortedMap<String, Map<String, String>> found = read(file);
            if (!found.equals(byPrefix)) {
                byPrefix = found;
            }
            unreadable = false;
        } catch (StoreException e) {
            // An editor may be halfway through writing it.
            if (!unreadable) {
                LOG.log(System.Logger.Level.WARNING, "Goes on with the stores' former settings: " + e.getMessage());
            }
            unreadable = true;
        }
    }

    private static SortedMap<String, Map<String, String>> read(Path file) {
        try {
            SortedMap<String, Map<String, String>> found =
                    JSON.readValue(file.toFile(), new TypeReference<TreeMap<String, Map<String, String>>>() {});
            if (found == null || found.containsValue(null)) {
                throw new StoreException(
                        "expected an object of settings for each location in %s; found null".formatted(file));
            }
            return found;
        } catch (JsonProcessingException e) {
            // Its message may quote a password.
            throw new StoreException(
                    "expected an object of settings for each location in %s; found something else on line %d"
                            .formatted(file, e.getLocation().getLineNr()));
        } catch (IOException e) {
            throw new StoreException("could not read the stores' settings", e);
        }
    }
}
