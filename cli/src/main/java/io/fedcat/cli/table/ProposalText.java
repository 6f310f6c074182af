package io.fedcat.cli.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.propose.LogSample;
import io.fedcat.stores.propose.Proposal;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A proposal as the YAML that {@code table create} reads. */
final class ProposalText {
    private static final Pattern PLAIN_IN_YAML = Pattern.compile("(?!(?i:null|true|false|yes|no|on|off)$)[A-Za-z]\\w*");
    private static final Pattern PLAIN_IN_A_SHELL = Pattern.compile("[\\w./:=-]+");

    private ProposalText() {}

    static String ofTopic(
            TableName table, Proposal proposal, String topic, LogSample sample, @Nullable String filesUnder) {
        List<String> log = new ArrayList<>(List.of(
                "  - name: log",
                "    kind: log",
                "    location: " + quoted(topic),
                "    lanes: " + sample.lanes(),
                sample.deletesBySize()
                        ? "    move: {to: files, leave: 1m, every: 30s}  # since the topic deletes records by its size"
                        : "    move: {to: files, leave: 1m, every: 1h}  # sooner once 100,000 rows wait"));
        if (sample.bad() > 0) {
            log.add("    bad_records: set_aside");
        }
        log.add("    new_fields: add");
        log.add("    known_fields: [%s]  # not new, so one whose column is taken out stays out"
                .formatted(proposal.known().stream().map(ProposalText::quoted).collect(joining(", "))));
        if (!proposal.mapping().isEmpty()) {
            log.add("    mapping:");
            proposal.mapping().forEach((column, field) -> log.add("      " + quoted(column) + ": " + quoted(field)));
        }
        return definition(table, proposal, log, filesUnder);
    }

    static String ofFiles(TableName table, Proposal proposal, @Nullable String filesUnder) {
        return definition(table, proposal, List.of(), filesUnder);
    }

    static String command(List<String> words) {
        return words.stream()
                .map(word -> PLAIN_IN_A_SHELL.matcher(word).matches() ? word : "'" + word.replace("'", "'\\''") + "'")
                .collect(joining(" "));
    }

    private static String definition(
            TableName table, Proposal proposal, List<String> log, @Nullable String filesUnder) {
        List<String> lines = new ArrayList<>(List.of("table: " + table));
        UpsertSpec upsert = proposal.upsert();
        if (upsert != null) {
            lines.add("upsert: {format: debezium, order_by: %s}".formatted(upsert.orderBy()));
        }
        lines.add("columns:");
        for (ColumnSpec column : proposal.columns()) {
            lines.add("  - {name: %s, type: %s%s}"
                    .formatted(
                            quoted(column.name()),
                            quoted(column.type().toString()),
                            column.key() ? ", key: true" : ""));
        }
        lines.add("sources:");
        lines.addAll(log);
        String files = "%s/%s/files".formatted(table.namespace(), table.name());
        lines.add(
                filesUnder == null
                        ? "  - {name: files, kind: files, location: %s}  # or s3://BUCKET/PATH".formatted(files)
                        : "  - {name: files, kind: files, location: %s}"
                                .formatted(quoted(filesUnder.replaceFirst("/*$", "/") + files)));
        return String.join("\n", lines);
    }

    private static String quoted(String text) {
        return PLAIN_IN_YAML.matcher(text).matches() ? text : new String(Json.write(text), UTF_8);
    }
}
