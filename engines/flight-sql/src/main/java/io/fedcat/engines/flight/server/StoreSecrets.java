package io.fedcat.engines.flight.server;

import io.fedcat.engines.flight.link.Access;
import io.fedcat.engines.flight.link.Ending;
import io.fedcat.engines.flight.link.Link;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.location.Location;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The server's access to the stores. A runner starts with none of it, and is given that of a location once the catalog has shown its caller a
 * table that may have a source there.
 */
final class StoreSecrets {
    /** AWS's library takes each from the system property, or else from the variable. */
    static final Map<String, String> AWS_KEYS = Map.of(
            "aws.accessKeyId", "AWS_ACCESS_KEY_ID",
            "aws.secretAccessKey", "AWS_SECRET_ACCESS_KEY",
            "aws.sessionToken", "AWS_SESSION_TOKEN");

    /** Kafka and PostgreSQL can log in with those too, through a class that their settings name. */
    private static final Pattern USES_AWS = Pattern.compile("(?i)^s3|aws|amazon");

    private static final Pattern USES_AZURE = Pattern.compile("(?i)^(abfs|wasb)|azure|microsoft|windows\\.net");

    private static final Pattern AZURE_VARIABLES = Pattern.compile("(AZURE|IDENTITY|MSI)_\\w+");
    private static final String AWS_CONTAINER_TOKEN = "AWS_CONTAINER_AUTHORIZATION_TOKEN";

    private final StoreSettings settings;
    private final Callers callers;

    StoreSecrets(StoreSettings settings, Callers callers) {
        this.settings = settings;
        this.callers = callers;
    }

    /** Whether it is one of AWS's that a runner does not start with. */
    static boolean isSecret(String variable) {
        return AWS_KEYS.containsValue(variable) || variable.equals(AWS_CONTAINER_TOKEN);
    }

    /** Answers one runner until it ends. */
    void serve(Link link, Clearance clearance) {
        Set<String> proven = new HashSet<>();
        try {
            while (true) {
                Access.Wish wish = Access.Wish.readFrom(link);
                try {
                    grant(wish, location -> clearance.mayReach(location) || proven.contains(location), proven)
                            .writeTo(link);
                } catch (RuntimeException refusal) {
                    link.write(Ending.of(refusal));
                }
            }
        } catch (IOException runnerIsGone) {
            link.close();
        }
    }

    private Access grant(Access.Wish wish, Predicate<String> isProven, Set<String> proven) {
        Access all = new Access(new HashMap<>(), new HashMap<>(), new HashMap<>());
        for (String location : wish.locations()) {
            Map<String, Map<String, String>> own = settings.entriesFor(new Location(location));
            Map<String, String> keys = uses(USES_AWS, new Location(location)) ? awsKeys() : Map.of();
            Map<String, String> environment = variablesOf(new Location(location));
            if (!(own.isEmpty() && keys.isEmpty() && environment.isEmpty()) && !isProven.test(location)) {
                requireSourceAt(location, wish);
                proven.add(location);
            }
            NamedVariables variables = new NamedVariables(settings.at(new Location(location)));
            own.forEach((prefix, some) -> all.settings().put(prefix, variables.putInto(some)));
            all.properties().putAll(keys);
            all.variables().putAll(environment);
        }
        return all;
    }

    private boolean uses(Pattern cloud, Location location) {
        return !location.isLocal()
                && cloud.matcher(location.scheme()
                                + settings.entriesFor(location).values())
                        .find();
    }

    private Map<String, String> variablesOf(Location location) {
        List<String> named = settings.entriesFor(location).values().stream()
                .flatMap(some -> Stream.of(
                        some.getOrDefault(StoreSettings.OWN_VARIABLES, "").split("[,\\s]+", -1)))
                .toList();
        boolean azure = uses(USES_AZURE, location)
                || (!location.isLocal() && USES_AZURE.matcher(location.text()).find());
        boolean aws = uses(USES_AWS, location);
        Map<String, String> variables = new HashMap<>(System.getenv());
        variables
                .keySet()
                .removeIf(name -> !(named.contains(name)
                        || (azure && AZURE_VARIABLES.matcher(name).matches())
                        || (aws && isSecret(name))));
        return variables;
    }

    /** The newest cut needs no pin, for which there may be no room. Only a source that has gone since needs the query's own version. */
    private void requireSourceAt(String location, Access.Wish wish) {
        TableName name = TableName.parse(wish.table());
        String credential = wish.credential();
        if (credential == null) {
            throw ErrorCode.FORBIDDEN.exception("expected a location of %s; found another", name);
        }
        callers.as(credential, catalog -> {
            try {
                requireSourceAt(location, name, CutSource.newest(catalog));
            } catch (CatalogException notInTheNewest) {
                requireSourceAt(location, name, CutSource.at(catalog, wish.version()));
            }
            return true;
        });
    }

    private void requireSourceAt(String location, TableName name, CutSource cuts) {
        try (HeldCut held = cuts.take(List.of(name))) {
            Table table = held.cut().table(name);
            settings.locations().admit(table);
            if (table.sources().stream().map(Source::location).noneMatch(location::equals)) {
                throw ErrorCode.FORBIDDEN.exception("expected a location of %s; found another", name);
            }
        }
    }

    private static Map<String, String> awsKeys() {
        boolean inProperties = System.getProperty("aws.accessKeyId") != null;
        Map<String, String> keys = new HashMap<>();
        AWS_KEYS.forEach((property, variable) -> Optional.ofNullable(
                        inProperties ? System.getProperty(property) : System.getenv(variable))
                .ifPresent(value -> keys.put(property, value)));
        return keys;
    }
}
