package io.fedcat.stores.kafka;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.SchemaAwaitedException;
import io.fedcat.data.error.StoreException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Finds the schemas of one topic's writers where the settings say. A schema is absent only if that place was asked, and has none. */
final class WriterSchemas {
    private static final String DIRECTORY = "avro.schema.directory";
    /** As either place, it says that no producer names a schema there. A record that seems to is then a bad one. */
    private static final String NONE = "none";

    /** A registry's servers learn of a schema one after the other, so none is believed sooner that there is no such schema. */
    private static final int UNKNOWN_WAIT_MS = 60_000;

    private static final int MOST_AWAITED = 100_000;

    private final Map<String, String> settings;
    private final RegistrySettings ofRegistry;
    private final RegistrySchemas registry;
    private final @Nullable String topic;
    private final Map<Asked, RegistrySchemas.Found> found = new ConcurrentHashMap<>();
    private final Map<String, SubjectHistory> histories = new ConcurrentHashMap<>();
    private final Map<SchemaName, Optional<String>> listedSubjects = new ConcurrentHashMap<>();

    /** When each name that the registry has not confirmed was first met. Its schema was registered before that, if ever. */
    private final Map<SchemaName, Long> metAtNanos = new ConcurrentHashMap<>();

    private volatile Directory known = new Directory(Map.of(), Map.of());

    /** The texts of the files, and what they were parsed as. */
    private record Directory(Map<Path, String> texts, Map<Long, Schema> byFingerprint) {}

    private record Asked(
            SchemaName.Registered name, @Nullable String subject) {}

    WriterSchemas(Map<String, String> settings, @Nullable String topic) {
        this(settings, new RegistryClient(new RegistrySettings(settings)), topic);
    }

    WriterSchemas(Map<String, String> settings, RegistryClient client, @Nullable String topic) {
        this.settings = settings;
        this.ofRegistry = new RegistrySettings(settings);
        this.registry = new RegistrySchemas(client);
        this.topic = topic;
    }

    /**
     * @param part "key" or "value"
     * @throws SchemaAwaitedException if the registry has none, but may only lag
     */
    Optional<WriterSchema> registered(SchemaName.Registered name, String part) {
        Asked asked = new Asked(name, subjectOf(part));
        RegistrySchemas.Found cached = found.get(asked);
        if (cached != null || NONE.equals(required(RegistrySettings.URL))) {
            return Optional.ofNullable(cached).map(RegistrySchemas.Found::schema);
        }
        long metAt = meet(name);
        int waitMs = ofRegistry.number("unknown.schema.wait.ms", UNKNOWN_WAIT_MS);
        long ageMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - metAt);
        Optional<WriterSchema> schema = ask(asked, ageMs >= waitMs);
        if (schema.isPresent() || ageMs >= waitMs) {
            return schema;
        }
        throw new SchemaAwaitedException(
                "found %s, which the registry has lacked for %s s. It may lag, so the record counts as bad only after %s s"
                        .formatted(name.path(), ageMs / 1000, waitMs / 1000),
                Duration.ofMillis(ageMs));
    }

    /** As {@link #registered}, but it takes the registry's first answer. No record may be given up on that. */
    Optional<WriterSchema> registeredNow(SchemaName.Registered name, String part) {
        return NONE.equals(required(RegistrySettings.URL))
                ? Optional.empty()
                : ask(new Asked(name, subjectOf(part)), true);
    }

    /** Notes that a record has this name, so that the waits for many run side by side. Returns when it was first met. */
    long meet(SchemaName name) {
        if (metAtNanos.size() >= 2 * MOST_AWAITED) {
            long now = System.nanoTime();
            metAtNanos.values().removeIf(at -> TimeUnit.NANOSECONDS.toMillis(now - at) > 2L * UNKNOWN_WAIT_MS);
        }
        return metAtNanos.computeIfAbsent(name, first -> System.nanoTime());
    }

    boolean mayExist() {
        return !NONE.equals(settings.get(RegistrySettings.URL)) || !NONE.equals(settings.get(DIRECTORY));
    }

    /** Whether it is worth noting more names. */
    boolean mayMeetMore() {
        return metAtNanos.size() < MOST_AWAITED;
    }

    /**
     * The versions of the subject that a schema belongs to, oldest first. They are fetched as the stream is used.
     *
     * @param areNeeded whether a value depends on them, so that they may not end at a refusal
     */
    Stream<WriterSchema> history(SchemaName name, String part, String recordName, boolean areNeeded) {
        RegistrySchemas.Found own = name instanceof SchemaName.Registered registered
                ? found.get(new Asked(registered, subjectOf(part)))
                : null;
        if (own == null) {
            return name instanceof SchemaName.Fingerprint
                    ? known.byFingerprint().values().stream().map(WriterSchema.Avro::new)
                    : Stream.empty();
        }
        String strategy = strategyOf(part);
        String usual = strategy.equals("RecordNameStrategy")
                ? recordName
                : topic + "-" + (strategy.equals("TopicRecordNameStrategy") ? recordName : part);
        Runnable probe = () -> {
            var unused = fetch(new Asked((SchemaName.Registered) name, subjectOf(part)), true)
                    .orElseThrow(() ->
                            new StoreException("expected the registry to still have a schema that it had; found none"));
        };
        boolean isNeeded = areNeeded && !NONE.equals(ofRegistry.get("renamed.fields"));
        SubjectHistory expected = historyOf(Objects.requireNonNullElse(own.subject(), usual));
        SubjectHistory history = expected.isMissing(probe)
                ? subjectListed(name, recordName, isNeeded).map(this::historyOf).orElse(expected)
                : expected;
        return Stream.iterate(0, index -> index + 1)
                .map(index -> history.at(index, isNeeded, probe))
                .takeWhile(Optional::isPresent)
                .map(Optional::get);
    }

    private SubjectHistory historyOf(String subject) {
        return histories.computeIfAbsent(subject, unseen -> new SubjectHistory(registry, subject));
    }

    /**
     * The subject under which the registry lists a schema, as for a mirrored topic or another strategy of naming. Among several
     * only a strategy's name can decide, since each may have renamed a field in its own way.
     */
    private Optional<String> subjectListed(SchemaName name, String recordName, boolean isNeeded) {
        Optional<String> known = listedSubjects.get(name);
        if (known != null && (known.isPresent() || !isNeeded)) {
            return known;
        }
        List<String> subjects = name instanceof SchemaName.Id id ? registry.subjectsOf(id) : List.of();
        Optional<String> subject = Stream.of(topic + "-" + recordName, recordName)
                .filter(subjects::contains)
                .findFirst()
                .or(() -> subjects.size() == 1 ? Optional.of(subjects.get(0)) : Optional.empty());
        listedSubjects.put(name, subject);
        return subject;
    }

    private Optional<WriterSchema> ask(Asked asked, boolean isLastChance) {
        return fetch(asked, isLastChance).map(schema -> {
            histories.values().forEach(SubjectHistory::mayHaveGrown);
            return found.computeIfAbsent(asked, absent -> schema).schema();
        });
    }

    /** Producers that name subjects after their records have none of the topic's. Until the wait ends, its context may only lag. */
    private Optional<RegistrySchemas.Found> fetch(Asked asked, boolean isLastChance) {
        try {
            Optional<RegistrySchemas.Found> schema = registry.named(asked.name(), asked.subject());
            if (schema.isPresent() || asked.subject() == null || !isLastChance) {
                return schema;
            }
        } catch (RegistryClient.Failure e) {
            if (e.status != HttpURLConnection.HTTP_FORBIDDEN || asked.subject() == null) {
                throw e;
            }
        }
        return registry.named(asked.name(), null);
    }

    private @Nullable String subjectOf(String part) {
        return topic == null || strategyOf(part).endsWith("RecordNameStrategy") ? null : topic + "-" + part;
    }

    private String strategyOf(String part) {
        String name = Objects.requireNonNullElse(ofRegistry.get(part + ".subject.name.strategy"), "");
        return name.substring(name.lastIndexOf('.') + 1);
    }

    /** The directory's schemas as they are now. */
    Map<Long, Schema> byFingerprint() {
        if (NONE.equals(settings.get(DIRECTORY))) {
            return Map.of();
        }
        Path directory = Path.of(required(DIRECTORY));
        try {
            Map<Path, String> texts = new TreeMap<>();
            for (Path file : Disk.list(directory)) {
                if (file.toString().endsWith(".avsc")) {
                    texts.put(file, Files.readString(file));
                }
            }
            Directory last = known;
            if (!last.texts().equals(texts)) {
                last = new Directory(texts, SchemaFiles.byFingerprint(texts));
                known = last;
            }
            return last.byFingerprint();
        } catch (IOException | AvroRuntimeException e) {
            throw new StoreException("could not read the Avro schemas in " + directory, e);
        }
    }

    private String required(String setting) {
        String value = settings.get(setting);
        if (value == null) {
            throw new OutOfReachException(
                    "expected the setting %s, since a record names its schema; found none. If no record should, set it to 'none'"
                            .formatted(setting));
        }
        return value;
    }
}
