package io.fedcat.stores.attach;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.error.StoreException;
import java.net.URL;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A table of an Iceberg REST catalog.
 *
 * @param catalog its URL, without {@code /v1}
 * @param warehouse empty if the catalog needs none
 * @param name the levels of its namespace and its own name, between dots
 */
public record RestTable(String catalog, String warehouse, String name) {
    private static final Pattern URL = Pattern.compile("https?://[^/?#@\\s]+(/[^?#\\s]*)?");
    private static final Pattern TEXT = Pattern.compile("([^?]+)\\?warehouse=([^&]*)&table=([^&]*)");

    public RestTable {
        catalog = catalog.endsWith("/") ? catalog.substring(0, catalog.length() - 1) : catalog;
        if (!URL.matcher(catalog).matches()) {
            throw new StoreException(
                    "expected a REST catalog's URL, with http or https and without a user, '?' or '#'; found another text");
        }
        if (!name.contains(".") || List.of(name.split("\\.", -1)).contains("")) {
            throw new StoreException(
                    "expected a REST catalog's table as NAMESPACE.NAME; found '%.200s'".formatted(name));
        }
    }

    static RestTable parse(String text) {
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches()) {
            throw new StoreException("expected a REST catalog's table to follow; found '%.200s'".formatted(text));
        }
        return new RestTable(
                parts.group(1), URLDecoder.decode(parts.group(2), UTF_8), URLDecoder.decode(parts.group(3), UTF_8));
    }

    /** How a list of locations names it. No URL has the {@code #}, and neither part has a slash, so none can pass for another. */
    public String place() {
        return catalog + "#" + encoded(warehouse) + "/" + name.replace("/", "%2F");
    }

    /** Below the catalog's prefix. */
    public String path(String namespaceSeparator) {
        List<String> levels =
                Stream.of(name.split("\\.", -1)).map(RestTable::encoded).toList();
        return "/namespaces/%s/tables/%s"
                .formatted(
                        String.join(namespaceSeparator, levels.subList(0, levels.size() - 1)),
                        levels.get(levels.size() - 1));
    }

    public static String encoded(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }

    @Override
    public String toString() {
        return catalog + "?warehouse=" + encoded(warehouse) + "&table=" + encoded(name);
    }
}
