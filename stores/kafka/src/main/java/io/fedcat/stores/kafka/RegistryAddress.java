package io.fedcat.stores.kafka;

import io.fedcat.data.error.StoreException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A schema registry's URL, apart from the login that it may hold. Errors name the URL, and reach every reader of the table.
 *
 * @param url without a login, or a slash at its end
 * @param login as {@code user:password}
 */
record RegistryAddress(String url, @Nullable String login) {
    /** Confluent's clients take several URLs, with commas between them. */
    static List<RegistryAddress> parseAll(String setting, String text) {
        return Arrays.stream(text.strip().split("\\s*,\\s*(?=(?i)https?://)", -1))
                .map(one -> parse(setting, one))
                .toList();
    }

    static RegistryAddress parse(String setting, String text) {
        try {
            URI uri = new URI(text);
            String login = uri.getRawUserInfo();
            String url = login == null ? text : text.replace("//" + login + "@", "//");
            // What is left of a login with an unescaped slash, or of a second URL, would be taken for the path.
            if (uri.getScheme() != null
                    && uri.getScheme().matches("(?i)https?")
                    && uri.getRawAuthority() != null
                    && uri.getRawQuery() == null
                    && uri.getRawFragment() == null
                    && !url.contains("@")) {
                return new RegistryAddress(url.replaceFirst("/$", ""), uri.getUserInfo());
            }
        } catch (URISyntaxException quotesThePassword) {
            // It is reported below, without its message.
        }
        throw new StoreException(
                "expected the setting %s to be HTTP or HTTPS URLs, each with no query and with any login percent-encoded"
                        .formatted(setting));
    }

    @Override
    public String toString() {
        return url;
    }
}
