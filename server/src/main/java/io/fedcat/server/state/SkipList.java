package io.fedcat.server.state;

import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.Command;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.request.Submission;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The logged requests that an operator has told this voter to refuse without applying them, because a bug made them stop
 * the voters. The list is a file in the data directory, whose lines are copied from the message of the halt.
 *
 * <p>A line is {@code INDEX:POSITION:CHECKSUM}. The position counts an entry's requests from 1, and 0 stands for the whole
 * entry. The checksum covers the other two numbers and the entry, so a mistyped or left-over line skips nothing.
 *
 * <p>A listed request is skipped even if it could be applied. Otherwise a voter that replays its log under a release that
 * has the bug fixed would reach another state than the rest.
 */
public final class SkipList {
    private static final Logger LOG = LoggerFactory.getLogger(SkipList.class);

    private static final String FILE = "skip-list";
    private static final Pattern LINE = Pattern.compile("(\\d{1,18}):\\d{1,9}:[0-9a-f]{8}");
    private static final int WHOLE_ENTRY = 0;

    private final Path file;
    private final Set<String> lines = new HashSet<>();
    private final Set<Long> indexes = new HashSet<>();

    /** Reads the list of a data directory. Normally there is no such file, and the list is empty. */
    public SkipList(Path dataDirectory) throws IOException {
        file = dataDirectory.resolve(FILE).toAbsolutePath();
        for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
            Matcher parts = LINE.matcher(line.strip());
            if (parts.matches()) {
                lines.add(parts.group());
                indexes.add(Long.parseLong(parts.group(1)));
            } else if (!line.isBlank()) {
                throw new IOException(
                        "Expected lines such as 1234:1:9f3ab2c1 in %s; found '%.200s'.".formatted(file, line));
            }
        }
    }

    /** Whether the list skips any of this entry. */
    public boolean concerns(long index, ByteBuffer entry) {
        return indexes.contains(index) && !skippedPositions(index, entry).isEmpty();
    }

    /** The commands of an entry, with a refusal in place of each listed request. */
    public List<Command> commandsOf(long index, ByteBuffer entry) {
        List<Integer> skipped = skippedPositions(index, entry);
        LOG.warn("Skipping the positions {} of entry {}, as {} says", skipped, index, file);
        List<Command> commands = new ArrayList<>();
        if (!skipped.contains(WHOLE_ENTRY)) {
            List<LoggedRequest> requests = Entries.requestsOf(entry);
            for (int position = 1; position <= requests.size(); position++) {
                LoggedRequest request = requests.get(position - 1);
                commandFor(request, skipped.contains(position)).ifPresent(commands::add);
            }
        }
        return commands;
    }

    /**
     * Tells an operator how to get past an entry that has failed. It finds the requests at fault by trying each in turn,
     * which leaves no trace because a catalog is immutable.
     *
     * @param before the catalog to which the entry was applied
     */
    public String remedyFor(Catalog before, long index, ByteBuffer entry) {
        if (!Entries.hasKnownFormat(entry)) {
            return "Run the release that wrote the entry on this node.";
        }
        List<String> missing = failingPositions(before, index, entry).stream()
                .map(position -> line(index, position, entry))
                .toList();
        return missing.isEmpty()
                ? "No request in the entry fails when it is tried again, so there is nothing to skip. Start the node again."
                : ("If any voter has applied the entry, skip nothing: give this node that voter's release and skip list."
                                + " If every voter"
                                + " stops here, run this on each of them and start them again: printf '%%s\\n' %s >>%s"
                                + " (see \"An entry that cannot be applied\" in docs/runbook.md).")
                        .formatted(String.join(" ", missing), file);
    }

    private List<Integer> failingPositions(Catalog before, long index, ByteBuffer entry) {
        List<Integer> failing = new ArrayList<>();
        try {
            List<LoggedRequest> requests = Entries.requestsOf(entry);
            if (requests.isEmpty()) {
                Entries.decode(entry).forEach(before::apply);
            }
            Catalog catalog = before;
            for (int position = 1; position <= requests.size(); position++) {
                LoggedRequest request = requests.get(position - 1);
                try {
                    catalog = after(catalog, request, lines.contains(line(index, position, entry)));
                } catch (RuntimeException | StackOverflowError | AssertionError | LinkageError requestFails) {
                    failing.add(position);
                    catalog = after(catalog, request, true);
                }
            }
        } catch (RuntimeException entryFails) {
            return List.of(WHOLE_ENTRY);
        }
        return failing;
    }

    private static Catalog after(Catalog before, LoggedRequest request, boolean skipped) {
        return commandFor(request, skipped)
                .map(command -> before.apply(command).catalog())
                .orElse(before);
    }

    /** Empty if the request is skipped and not even its id can be read, since then no client can retry it. */
    private static Optional<Command> commandFor(LoggedRequest request, boolean skipped) {
        if (!skipped) {
            return Optional.of(request.command(null));
        }
        try {
            Submission.Key key = Submission.Key.of(request.submission());
            return Optional.of(new Command.Skip(request.stampMs(), key.id(), key.fingerprint(), request.sender()));
        } catch (CatalogException noId) {
            return Optional.empty();
        }
    }

    private List<Integer> skippedPositions(long index, ByteBuffer entry) {
        return lines.stream()
                .map(line -> Integer.valueOf(line.substring(line.indexOf(':') + 1, line.lastIndexOf(':'))))
                .distinct()
                .filter(position -> lines.contains(line(index, position, entry)))
                .sorted()
                .toList();
    }

    private static String line(long index, int position, ByteBuffer entry) {
        CRC32C crc = new CRC32C();
        crc.update(ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                .putLong(index)
                .putInt(position)
                .flip());
        crc.update(entry.duplicate());
        return String.format(Locale.ROOT, "%d:%d:%08x", index, position, crc.getValue());
    }
}
