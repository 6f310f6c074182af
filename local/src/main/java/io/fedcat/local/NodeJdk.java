package io.fedcat.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The JDK that a node is started on. */
public record NodeJdk(Path home) {
    /** Names another JDK than this JVM's, in the environment of a node or of this process. */
    public static final String HOME_VARIABLE = "FEDCAT_NODE_JAVA_HOME";

    private static final Path OWN = Path.of(System.getProperty("java.home"));
    private static final int FIRST_WITH_GOOD_ZGC = 25;
    private static final Pattern FEATURE = Pattern.compile("(?m)^JAVA_VERSION=\"(\\d+)");
    private static final Pattern COLLECTOR = Pattern.compile("(?m)^\"?-XX:[+-]Use[A-Za-z0-9]+GC");

    static NodeJdk of(Map<String, String> environment) {
        String named = environment.getOrDefault(HOME_VARIABLE, "");
        return new NodeJdk(named.isEmpty() ? OWN : Path.of(named));
    }

    Path java() {
        return home.resolve("bin/java");
    }

    /** What a node needs on this JDK beyond its file of options, whose own choice of a collector comes first. */
    List<String> options(String optionsFile) throws IOException {
        if (home.equals(OWN)) {
            return Jvm.recordedClasses();
        }
        Matcher feature = FEATURE.matcher(Files.readString(home.resolve("release")));
        boolean suitsZgc = feature.find()
                && Integer.parseInt(feature.group(1)) >= FIRST_WITH_GOOD_ZGC
                && !COLLECTOR.matcher(optionsFile).find();
        return suitsZgc ? List.of("-XX:+UseZGC", "-XX:+UseCompactObjectHeaders", "-Xlog:pagesize=off") : List.of();
    }
}
