package io.fedcat.stores.attach;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.stores.Sha256;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Checksums of those files of an attached snapshot whose pages have none. A table need not have a store that fedcat may write, so they are
 * kept in the catalog, and every cut has them. To bound their size, the files fall into groups by their paths, and each group has one sum.
 *
 * @param byGroup the sum of the checksums of a group's files, if it has any such file
 */
public record FileSums(Map<Integer, Integer> byGroup) {

    private static final int GROUPS = 2048;
    private static final String MARK = "~";
    private static final Pattern SUM = Pattern.compile("(\\p{XDigit}{3})(\\p{XDigit}{8})" + MARK);

    public FileSums {
        byGroup = Map.copyOf(byGroup);
    }

    public static int groupOf(String path) {
        return Math.floorMod(
                ByteBuffer.wrap(Sha256.create().digest(path.getBytes(UTF_8))).getInt(), GROUPS);
    }

    /** Those at the end of a text, if there are any. */
    static Optional<FileSums> endOf(String text) {
        return Optional.of(text.indexOf(MARK))
                .filter(start -> start >= 0)
                .map(start -> new FileSums(SUM.matcher(text.substring(start))
                        .results()
                        .collect(Collectors.toMap(
                                sum -> HexFormat.fromHexDigits(sum.group(1)),
                                sum -> HexFormat.fromHexDigits(sum.group(2)),
                                Integer::sum))));
    }

    /** It has no colon, so an earlier release passes over it among the {@link ManifestListPointer#ids}. */
    @Override
    public String toString() {
        return new TreeMap<>(byGroup)
                .entrySet().stream()
                        .map(sum -> "%03x%08x%s".formatted(sum.getKey(), sum.getValue(), MARK))
                        .collect(Collectors.joining("", MARK, ""));
    }
}
