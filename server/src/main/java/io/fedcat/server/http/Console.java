package io.fedcat.server.http;

import io.fedcat.model.error.ErrorCode;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Serves the console's files. They hold nothing of the catalog: the page asks the API, as any client does. */
final class Console {
    static final String PAGE = "index.html";

    /** No slash and one dot, so that a name cannot lead out of the console's directory. */
    private static final Pattern NAME = Pattern.compile("[a-z-]{1,40}\\.(html|css|js|svg)");

    private static final Map<String, String> MEDIA_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "svg", "image/svg+xml");

    /** The browser loads nothing from elsewhere, and refuses to turn any string into markup or code. */
    private static final String POLICY = "default-src 'self'; base-uri 'none'; form-action 'none';"
            + " frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

    private record File(String mediaType, Buffer content) {}

    private static final Map<String, File> FILES = new ConcurrentHashMap<>();

    private Console() {}

    static void serve(HttpExchange exchange, String name) {
        File file = FILES.computeIfAbsent(name, Console::load);
        if (file == null) {
            throw ErrorCode.UNKNOWN_ROUTE.exception("expected a file of the console; found '%.200s'", name);
        }
        exchange.request()
                .response()
                .putHeader("content-security-policy", POLICY)
                .putHeader("x-content-type-options", "nosniff");
        exchange.send(200, file.mediaType, file.content);
    }

    private static @Nullable File load(String name) {
        Matcher parts = NAME.matcher(name);
        if (!parts.matches()) {
            return null;
        }
        try (InputStream in = Console.class.getResourceAsStream("/io/fedcat/server/console/" + name)) {
            return in == null
                    ? null
                    : new File(
                            Objects.requireNonNull(MEDIA_TYPES.get(parts.group(1))), Buffer.buffer(in.readAllBytes()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
