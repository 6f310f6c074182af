package io.fedcat.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The JDK that a node is started on. */
public record NodeJdk(Path home) {
    /** Names another JDK than this JVM's, in the environment of a node or of this process. */
    public static final String HOME_VARIABLE = "FEDCAT_NODE_JAVA_HOME";

    private static final Path OWN = Path.of(System.getProperty("java.home"));
    private static final int FIRST_WITH_COMPACT_HEADERS = 25;
    private static final Pattern FEATURE = Pattern.compile("(?m)^JAVA_VERSION=\"(\\d+)");

    static NodeJdk of(Map<String, String> environment) {
        String named = environment.getOrDefault(HOME_VARIABLE, "");
        return new NodeJdk(named.isEmpty() ? OWN : Path.of(named));
    }

    Path java() {
        return home.resolve("bin/java");
    }

    /** What a node needs on this JDK beyond its file of options. The launcher gives 'fedcat server' the same. */
    List<String> options() throws IOException {
        List<String> options = new ArrayList<>(home.equals(OWN) ? Jvm.recordedClasses() : List.of());
        if (feature() >= FIRST_WITH_COMPACT_HEADERS) {
            options.add("-XX:+UseCompactObjectHeaders");
        }
        return options;
    }

    /** It is 0 if the JDK does not say. */
    private int feature() throws IOException {
        Path release = home.resolve("release");
        Matcher feature = FEATURE.matcher(Files.exists(release) ? Files.readString(release) : "");
        return feature.find() ? Integer.parseInt(feature.group(1)) : 0;
    }
}
