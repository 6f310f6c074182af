package io.fedcat.engines.flight.server;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Puts in the variables that a store's settings name through Kafka's {@code EnvVarConfigProvider}, as in <code>${env:PASSWORD}</code>.
 * Kafka cannot do that in a runner, which lacks the server's environment.
 *
 * @param settings all those of one location, which declare the providers
 */
record NamedVariables(Map<String, String> settings) {
    private static final Pattern REFERENCE = Pattern.compile("\\$\\{([^:}]+)::?([^:}]+)}");
    private static final String PROVIDER = "org.apache.kafka.common.config.provider.EnvVarConfigProvider";

    Map<String, String> putInto(Map<String, String> some) {
        Map<String, String> filled = new HashMap<>(some);
        filled.replaceAll((name, value) ->
                REFERENCE.matcher(value).replaceAll(found -> Matcher.quoteReplacement(valueOf(found))));
        return filled;
    }

    private String valueOf(MatchResult reference) {
        String provider = "config.providers." + reference.group(1);
        String variable = reference.group(2);
        String value = System.getenv(variable);
        return value != null
                        && settings.getOrDefault(provider + ".class", "")
                                .strip()
                                .equals(PROVIDER)
                        && variable.matches(settings.getOrDefault(provider + ".param.allowlist.pattern", ".*"))
                ? value
                : reference.group();
    }

    @Override
    public String toString() {
        return "the variables of a store's settings";
    }
}
