package io.fedcat.stores.attach;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How the catalog names an attached snapshot: {@code MANIFEST_LIST#table=UUID&rows=N&crc32c=HEX}, and where its files need them,
 * {@code &ids=NAME:ID,...&unbounded=ID,...}, {@code &deletes} and {@code &follow=ADDRESS}. The manifest list lives as long as the snapshot does, while the owner may delete a
 * metadata file after a few commits, or change its name mapping.
 *
 * @param tableUuid of the Iceberg table. Field ids mean the same only within one table.
 * @param rows in the snapshot. They can still be compared with a later snapshot's once this one has expired.
 * @param checksum of the manifest list and all its manifests, when the snapshot was attached
 * @param ids what the table's name mapping said of the names that some file has without a field id. The {@link FieldNotes} are among them.
 * @param unbounded the fields for which some manifest has bounds that could hide rows
 * @param hasDeletes whether the snapshot has delete files. Their rows count among {@code rows}.
 * @param followed where workers look for the owner's later snapshots, if they are to
 * @param sums absent if none were taken. They follow the ids.
 */
public record ManifestListPointer(
        String path,
        String tableUuid,
        long rows,
        int checksum,
        Map<String, Integer> ids,
        Set<Integer> unbounded,
        boolean hasDeletes,
        @Nullable RestTable followed,
        @Nullable FileSums sums) {
    /** Among {@link #ids}, for a name that belongs to none of the table's fields. */
    public static final int NO_FIELD = -1;

    private static final Pattern FORM = Pattern.compile(
            "(.+)#table=([^&/]*)&rows=(\\d{1,18})&crc32c=([0-9a-f]{8})(?:&ids=([^&/]*)&unbounded=([\\d,]*)"
                    + "(&deletes)?(?:&follow=((?:[\\w.*+-]|%\\p{XDigit}{2})++))?)?");
    private static final Pattern ID_OF_NAME = Pattern.compile("((?:[\\w.*+-]|%\\p{XDigit}{2})*+):(-1|1?\\d{1,9})");
    private static final Pattern ID = Pattern.compile("1?\\d{1,9}");

    public ManifestListPointer {
        ids = Map.copyOf(ids);
        unbounded = Set.copyOf(unbounded);
    }

    /** Empty if the text names a metadata file. */
    public static Optional<ManifestListPointer> parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            return Optional.empty();
        }
        Map<String, Integer> ids = new TreeMap<>();
        Set<Integer> unbounded = Set.of();
        if (parts.group(5) != null) {
            ID_OF_NAME
                    .matcher(parts.group(5))
                    .results()
                    .forEach(pair -> ids.put(URLDecoder.decode(pair.group(1), UTF_8), Integer.valueOf(pair.group(2))));
            unbounded = ID.matcher(parts.group(6))
                    .results()
                    .map(id -> Integer.valueOf(id.group()))
                    .collect(Collectors.toSet());
        }
        return Optional.of(new ManifestListPointer(
                parts.group(1),
                parts.group(2),
                Long.parseLong(parts.group(3)),
                HexFormat.fromHexDigits(parts.group(4)),
                ids,
                unbounded,
                parts.group(7) != null,
                parts.group(8) == null ? null : RestTable.parse(URLDecoder.decode(parts.group(8), UTF_8)),
                Optional.ofNullable(parts.group(5)).flatMap(FileSums::endOf).orElse(null)));
    }

    public ManifestListPointer following(@Nullable RestTable table) {
        return new ManifestListPointer(path, tableUuid, rows, checksum, ids, unbounded, hasDeletes, table, sums);
    }

    public ManifestListPointer with(@Nullable FileSums taken) {
        return new ManifestListPointer(path, tableUuid, rows, checksum, ids, unbounded, hasDeletes, followed, taken);
    }

    public boolean comparesKeys() {
        return ids.containsKey(FieldNotes.COMPARES_KEYS);
    }

    public boolean wantsNoSums() {
        return ids.containsKey(FieldNotes.WANTS_NO_SUMS);
    }

    ManifestListPointer withMore(Map<String, Integer> notes) {
        Map<String, Integer> all = new HashMap<>(ids);
        all.putAll(notes);
        return new ManifestListPointer(path, tableUuid, rows, checksum, all, unbounded, hasDeletes, followed, sums);
    }

    @Override
    public String toString() {
        String plain = path + "#table=" + tableUuid + "&rows=" + rows + "&crc32c="
                + HexFormat.of().toHexDigits(checksum);
        if (ids.isEmpty()
                && unbounded.isEmpty()
                && !hasDeletes
                && followed == null
                && (sums == null || sums.isEmpty())) {
            return plain;
        }
        return "%s&ids=%s%s&unbounded=%s%s%s"
                .formatted(
                        plain,
                        new TreeMap<>(ids)
                                .entrySet().stream()
                                        .map(name -> URLEncoder.encode(name.getKey(), UTF_8) + ":" + name.getValue())
                                        .collect(joining(",")),
                        Objects.toString(sums, ""),
                        unbounded.stream().sorted().map(String::valueOf).collect(joining(",")),
                        hasDeletes ? "&deletes" : "",
                        followed == null ? "" : "&follow=" + URLEncoder.encode(followed.toString(), UTF_8));
    }
}
