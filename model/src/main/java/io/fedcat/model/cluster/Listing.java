package io.fedcat.model.cluster;

import static java.util.stream.Collectors.joining;

import java.net.URI;
import java.util.Arrays;
import java.util.List;

/**
 * A node as clients are told of it, written {@code URL[;zone=NAME][;share=N]}.
 *
 * @param zone empty if it names none
 * @param share how many readers it wants, against the others' shares. With 0 it is only a last resort.
 */
public record Listing(URI url, String zone, int share) {
    public static final int FULL_SHARE = 100;

    public static Listing of(URI url) {
        return new Listing(url, "", FULL_SHARE);
    }

    /** From listings between commas. Unknown parameters are skipped, so that later releases can add some. */
    public static List<Listing> parseAll(String text) {
        return Arrays.stream(text.split(",", -1)).map(Listing::parse).toList();
    }

    public static String format(List<Listing> listings) {
        return listings.stream().map(Listing::toString).collect(joining(","));
    }

    private static Listing parse(String text) {
        String[] parts = text.split(";", -1);
        String zone = "";
        int share = FULL_SHARE;
        for (String part : parts) {
            if (part.startsWith("zone=")) {
                zone = part.substring("zone=".length());
            } else if (part.startsWith("share=")) {
                share = Integer.parseInt(part.substring("share=".length()));
            }
        }
        return new Listing(URI.create(parts[0]), zone, share);
    }

    @Override
    public String toString() {
        return url + (zone.isEmpty() ? "" : ";zone=" + zone) + (share == FULL_SHARE ? "" : ";share=" + share);
    }
}
