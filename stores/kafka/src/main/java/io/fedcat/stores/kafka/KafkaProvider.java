package io.fedcat.stores.kafka;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.stores.ExistingLog;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.LogWatch;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.hold.FirstHold;
import io.fedcat.stores.location.Address;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.stores.propose.LogSample;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import org.apache.kafka.clients.admin.TopicDescription;

/** Opens the log at {@code kafka://HOST:PORT,.../TOPIC}. {@link TopicOptions} may follow. */
public final class KafkaProvider implements LogStore.Provider {

    @Override
    public boolean opens(Location location) {
        return location.scheme().equals("kafka");
    }

    /** Producers choose the codec. LZ4 falls back to Java, and gzip is the JDK's. */
    @Override
    public void loadLibraries() throws ClassNotFoundException {
        Class.forName("org.xerial.snappy.Snappy");
        Class.forName("com.github.luben.zstd.ZstdInputStreamNoFinalizer");
    }

    @Override
    public LogStore open(Tenancy tenancy, StoreSettings settings) {
        Address address = Address.of(tenancy.location(), TopicOptions.NAMES);
        return new KafkaLog(
                tenancy,
                address.name(),
                TopicOptions.of(address),
                new Clients(address, settings.at(tenancy.location())));
    }

    @Override
    public Optional<LogWatch> watch(
            Location location, StoreSettings settings, LaneBounds published, LogWatch.Listener listener) {
        return Optional.of(
                Watcher.watch(Address.of(location, TopicOptions.NAMES), settings.at(location), published, listener));
    }

    @Override
    public Runnable keepJoined(Tenancy tenancy, StoreSettings settings, long schemaId, Runnable needsPublisher) {
        Address address = Address.of(tenancy.location(), TopicOptions.NAMES);
        if (TopicOptions.of(address).trims()) {
            return LogStore.Provider.super.keepJoined(tenancy, settings, schemaId, needsPublisher);
        }
        Clients clients = new Clients(address, settings.at(tenancy.location()));
        SharedBoards.Joiner joiner = new SharedBoards.Joiner(
                address.name(),
                tenancy.source(),
                new FirstHold(tenancy.catalogId(), tenancy.table(), schemaId),
                () -> true);
        clients.sharedBoards().keeper().keep(joiner, needsPublisher);
        return () -> {
            clients.sharedBoards().keeper().forget(joiner);
            clients.close();
        };
    }

    @Override
    public Optional<ExistingLog> inspect(Location location, StoreSettings settings) {
        return look(location, settings, (topic, options) -> {
            TopicDescription description = topic.describe();
            TopicPolicy policy = TopicPolicy.of(topic);
            policy.retentionRisk(options).ifPresent(risk -> {
                throw new StoreException(risk);
            });
            return Optional.of(new ExistingLog(
                    topic.identityOf(description),
                    topic.starts(description.partitions().size()),
                    policy.warnings(options.trims())));
        });
    }

    @Override
    public LogSample sample(Location location, StoreSettings settings) {
        return look(
                location,
                settings,
                (topic, options) ->
                        new TopicSampler(new WriterSchemas(topic.clients().settings(), topic.name())).sample(topic));
    }

    @Override
    public List<String> list(Location pattern, StoreSettings settings) {
        TopicPattern topics = TopicPattern.of(pattern);
        return look(
                topics.example(),
                settings,
                (any, options) -> topics.among(any.clients()
                        .ask("list the topics", admin -> admin.listTopics().names())));
    }

    @Override
    public void probe(Location location, StoreSettings settings) {
        look(location, settings, (topic, options) -> {
            topic.starts(topic.partitions());
            return TopicPolicy.of(topic);
        });
    }

    private static <T> T look(Location location, StoreSettings settings, BiFunction<Topic, TopicOptions, T> question) {
        Address address = Address.of(location, TopicOptions.NAMES);
        TopicOptions options = TopicOptions.of(address);
        new RegistrySettings(settings.at(location)).requireAllUsed();
        try (Clients clients = new Clients(address, settings.at(location))) {
            return question.apply(new Topic(clients, address.name()), options);
        }
    }
}
