package io.fedcat.stores.kafka;

import io.fedcat.stores.Address;
import io.fedcat.stores.ExistingLog;
import io.fedcat.stores.Location;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Tenancy;
import io.fedcat.stores.error.StoreException;
import java.util.Optional;
import java.util.Set;

/** Opens the log at {@code kafka://HOST:PORT,.../TOPIC}. With {@code ?trim=false} after it, no record is ever deleted. */
public final class KafkaProvider implements LogStore.Provider {
    private static final String TRIM = "trim";

    @Override
    public boolean opens(Location location) {
        return location.scheme().equals("kafka");
    }

    @Override
    public LogStore open(Tenancy tenancy, StoreSettings settings) {
        Address address = Address.of(tenancy.location(), Set.of(TRIM));
        return new KafkaLog(
                tenancy, address.name(), trims(address), new Clients(address, settings.at(tenancy.location())));
    }

    @Override
    public Optional<ExistingLog> inspect(Location location, StoreSettings settings) {
        Address address = Address.of(location, Set.of(TRIM));
        boolean trims = trims(address);
        try (Clients clients = new Clients(address, settings.at(location))) {
            Topic topic = new Topic(clients, address.name());
            return Optional.of(new ExistingLog(
                    topic.starts(topic.partitions()), TopicPolicy.of(topic).warnings(trims)));
        }
    }

    private static boolean trims(Address address) {
        String trim = address.options().getOrDefault(TRIM, "true");
        if (!trim.matches("true|false")) {
            throw new StoreException("expected trim=true or trim=false; found trim=" + trim);
        }
        return trim.equals("true");
    }
}
