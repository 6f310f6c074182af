package io.fedcat.stores.attach;

import io.fedcat.model.table.Snapshot;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checksums of those files of an attached snapshot whose pages have none. A cut has a short list of them, or names the file of a long one.
 *
 * @param byGroup all that releases below format level 18 know: the files fall into groups by their paths, and each group has the sum of their checksums.
 *     It counts only if there is no list.
 * @param list a long one is not part of the text
 * @param file among the {@link SumFiles} of the table's own file store
 */
public record FileSums(
        Map<Integer, Integer> byGroup,
        SumList list,
        @Nullable String file) {
    public static final int MOST_IN_A_CUT = 512;

    /** How every error about checksums ends. */
    public static final String TAKE_ANEW =
            "attach the table again with --replace --no-checksums, and then with --replace alone";

    private static final int GROUPS = 2048;
    private static final String MARK = Snapshot.GROUP_OF_SUMS;
    private static final Pattern SUM = Pattern.compile("(\\p{XDigit}{3})(\\p{XDigit}{8})" + MARK);
    private static final Pattern ENTRY = Pattern.compile(Snapshot.SUM_OF_FILE + "([\\w-]{16})");
    private static final Pattern FILE = Pattern.compile(Snapshot.FILE_OF_SUMS + "([\\w-]+)");

    public FileSums {
        byGroup = Map.copyOf(byGroup);
    }

    /** With their groups, as any format level takes them. */
    public static FileSums of(SumList list) {
        Map<Integer, Integer> groups = new HashMap<>();
        list.toMap().forEach((key, sum) -> groups.merge(groupOf(key), sum, Integer::sum));
        return new FileSums(groups, list, null);
    }

    public static int groupOf(String path) {
        return groupOf(SumList.keyOf(path));
    }

    private static int groupOf(long key) {
        return Math.floorMod((int) (key >>> Integer.SIZE), GROUPS);
    }

    /** Those at the end of a text, if there are any. */
    static Optional<FileSums> endOf(String text) {
        if (!text.contains(MARK) && !text.contains(Snapshot.SUM_OF_FILE)) {
            return Optional.empty();
        }
        Map<Integer, Integer> groups = SUM.matcher(
                        text.substring(text.contains(MARK) ? text.indexOf(MARK) : text.length()))
                .results()
                .collect(Collectors.toMap(
                        sum -> HexFormat.fromHexDigits(sum.group(1)),
                        sum -> HexFormat.fromHexDigits(sum.group(2)),
                        Integer::sum));
        String entries =
                ENTRY.matcher(text).results().map(entry -> entry.group(1)).collect(Collectors.joining());
        return Optional.of(new FileSums(
                groups,
                new SumList(Base64.getUrlDecoder().decode(entries)),
                FILE.matcher(text)
                        .results()
                        .map(name -> name.group(1))
                        .findFirst()
                        .orElse(null)));
    }

    /** Whether no file needs one. */
    public boolean isEmpty() {
        return byGroup.isEmpty() && !hasList();
    }

    public boolean hasList() {
        return file != null || list.size() > 0;
    }

    /** Whether a cut has no room for a checksum of each file. */
    public boolean needsFile() {
        return file != null || Math.max(list.size(), byGroup.size()) > MOST_IN_A_CUT;
    }

    /** It has no colon and no long word, so an earlier release passes over it quickly among the {@link ManifestListPointer#ids}. */
    @Override
    public String toString() {
        StringBuilder text = new StringBuilder(byGroup.isEmpty() && hasList() ? "" : MARK);
        new TreeMap<>(byGroup).forEach((group, sum) -> text.append("%03x%08x%s".formatted(group, sum, MARK)));
        if (file != null) {
            text.append(Snapshot.FILE_OF_SUMS).append(file);
        } else if (!needsFile()) {
            text.append(Base64.getUrlEncoder()
                    .encodeToString(list.bytes())
                    .replaceAll(".{16}", Snapshot.SUM_OF_FILE + "$0"));
        }
        return text.toString();
    }
}
