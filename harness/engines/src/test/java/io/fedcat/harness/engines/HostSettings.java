package io.fedcat.harness.engines;

import java.util.Map;

/** The time zone and locale of a machine. No answer may depend on them, so the tests start processes with awkward ones. */
public enum HostSettings {
    /** Daylight saving skips one hour each year, and repeats another. */
    NEW_YORK("America/New_York", "C.UTF-8", "-Duser.language=en -Duser.country=US"),
    /** Daylight saving moves the clock by half an hour, and the lower case of "I" is not "i". */
    TURKISH_ON_LORD_HOWE("Australia/Lord_Howe", "C.UTF-8", "-Duser.language=tr -Duser.country=TR"),
    /** As under cron, where the default encoding is ASCII. Samoa has no 30 December 2011. */
    NO_LOCALE("Pacific/Apia", "", "");

    private final String zone;
    private final String lang;
    private final String javaOptions;

    HostSettings(String zone, String lang, String javaOptions) {
        this.zone = zone;
        this.lang = lang;
        this.javaOptions = javaOptions;
    }

    /** Uses only the environment, so that the children of the process get the same settings. */
    public ProcessBuilder applyTo(ProcessBuilder process) {
        Map<String, String> environment = process.environment();
        environment.keySet().removeIf(name -> name.startsWith("LANG") || name.startsWith("LC_"));
        environment.put("TZ", zone);
        if (!lang.isEmpty()) {
            environment.put("LANG", lang);
            environment.merge("JAVA_TOOL_OPTIONS", javaOptions, (before, ours) -> before + " " + ours);
        }
        return process;
    }
}
