package io.fedcat.stores.kafka;

import io.fedcat.stores.Address;
import io.fedcat.stores.ExistingLog;
import io.fedcat.stores.Location;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Tenancy;
import java.util.Optional;
import org.apache.kafka.clients.admin.TopicDescription;

/** Opens the log at {@code kafka://HOST:PORT,.../TOPIC}. {@link TopicOptions} may follow. */
public final class KafkaProvider implements LogStore.Provider {

    @Override
    public boolean opens(Location location) {
        return location.scheme().equals("kafka");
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
    public Optional<ExistingLog> inspect(Location location, StoreSettings settings) {
        Address address = Address.of(location, TopicOptions.NAMES);
        boolean trims = TopicOptions.of(address).trims();
        try (Clients clients = new Clients(address, settings.at(location))) {
            Topic topic = new Topic(clients, address.name());
            TopicDescription description = topic.describe();
            return Optional.of(new ExistingLog(
                    topic.identityOf(description),
                    topic.starts(description.partitions().size()),
                    TopicPolicy.of(topic).warnings(trims)));
        }
    }

    @Override
    public void probe(Location location, StoreSettings settings) {
        inspect(location, settings);
    }
}
