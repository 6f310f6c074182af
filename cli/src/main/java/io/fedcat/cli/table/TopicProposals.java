package io.fedcat.cli.table;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.Failures;
import io.fedcat.cli.support.Text;
import io.fedcat.model.Limits;
import io.fedcat.model.table.TableName;
import io.fedcat.server.runtime.Yaml;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which {@code table create} proposes a definition for each of many topics. */
final class TopicProposals {
    /** @param existing files that were there, and stay as they are */
    record Written(Path directory, List<TableName> written, List<TableName> existing, Map<String, String> failed) {
        String text() {
            return Stream.concat(
                            failed.entrySet().stream()
                                    .map(topic -> "failed  %s: %s"
                                            .formatted(
                                                    topic.getKey(),
                                                    topic.getValue().replaceAll("\\p{Cc}", "?"))),
                            Stream.of("Wrote %s, and left %s as they were. Check them, and then run: %s"
                                    .formatted(
                                            Text.count(written.size(), "definition"),
                                            existing.size(),
                                            ProposalText.command(List.of("fedcat", "apply", directory.toString())))))
                    .collect(Collectors.joining("\n"));
        }

        void requireAll() {
            if (!failed.isEmpty()) {
                throw ExitCode.OUT_OF_REACH.failure(Text.count(failed.size(), "topic") + " got no definition");
            }
        }
    }

    /** Proposes one topic's definition, and tells the consumer what to check. */
    interface Proposer {
        String propose(TableName table, String topic, Consumer<String> remarks);
    }

    private record Result(
            TableName table,
            String topic,
            boolean existed,
            @Nullable String failure) {}

    @Option(
            names = "--into",
            paramLabel = "DIR",
            description =
                    "Write a definition for each topic that --from-topic matches, in which * stands for any text.")
    @Nullable
    Path directory;

    @Option(names = "--namespace", paramLabel = "NAME", description = "Of those tables. Each is named after its topic.")
    @Nullable
    String namespace;

    boolean areGiven() {
        return directory != null || namespace != null;
    }

    Written write(String pattern, Proposer proposer) throws IOException {
        if (directory == null || namespace == null) {
            throw ExitCode.USAGE.failure("expected both --into and --namespace beside --from-topic");
        }
        Path into = directory;
        String in = Limits.identifier("a namespace", namespace);
        Map<TableName, List<String>> topics = Stores.listLogs(pattern).stream()
                .collect(Collectors.groupingBy(
                        topic -> new TableName(in, nameOf(topic)), TreeMap::new, Collectors.toList()));
        if (topics.isEmpty()) {
            throw ExitCode.FAILED.failure(
                    "expected topics that match %s; found none that this login may see".formatted(pattern));
        }
        Files.createDirectories(into);
        List<Result> results = ManyAtOnce.map(
                List.copyOf(topics.entrySet()), table -> write(into, table.getKey(), table.getValue(), proposer));
        Map<String, String> failed = new TreeMap<>();
        results.forEach(result -> Optional.ofNullable(result.failure).ifPresent(why -> failed.put(result.topic, why)));
        return new Written(
                into,
                results.stream()
                        .filter(result -> !result.existed && result.failure == null)
                        .map(Result::table)
                        .toList(),
                results.stream().filter(Result::existed).map(Result::table).toList(),
                failed);
    }

    private static Result write(Path into, TableName table, List<String> topics, Proposer proposer) {
        Path file = into.resolve(table + ".yaml");
        String topic = topics.get(0);
        if (topics.size() > 1) {
            return new Result(
                    table,
                    String.join(" and ", topics),
                    false,
                    "each would be called %s. Propose them one by one".formatted(table));
        }
        try {
            if (Files.exists(file)) {
                TableDefinition earlier = Yaml.read(Files.readAllBytes(file), TableDefinition.class);
                boolean isOwn = earlier.sources().stream()
                        .anyMatch(source -> topicOf(source.location()).equals(topicOf(topic)));
                return new Result(
                        table,
                        topic,
                        isOwn,
                        isOwn ? null : file + " defines another topic's table. Propose this one by itself");
            }
            StringBuilder text = new StringBuilder();
            String definition = proposer.propose(
                    table,
                    topic,
                    remark -> text.append("# ")
                            .append(remark.replaceAll("[\\p{C}\\p{Zl}\\p{Zp}]", "?"))
                            .append('\n'));
            Files.writeString(file, text + definition + "\n", StandardOpenOption.CREATE_NEW);
            return new Result(table, topic, false, null);
        } catch (IOException | RuntimeException e) {
            return new Result(
                    table,
                    topic,
                    false,
                    Failures.expected(e)
                            .orElseThrow(() -> new IllegalStateException(e))
                            .getMessage());
        }
    }

    private static String topicOf(String location) {
        return location.replaceFirst("\\?.*", "").replaceFirst(".*/", "");
    }

    private static String nameOf(String location) {
        String name = topicOf(location)
                .toLowerCase(Locale.ROOT)
                .replaceAll("\\W", "_")
                .replaceFirst("^(?=\\d)", "_");
        return name.substring(0, Math.min(name.length(), Limits.NAME_LENGTH));
    }
}
