package io.fedcat.cli.table;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.Text;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.stores.propose.LogSample;
import io.fedcat.stores.propose.Proposal;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options with which {@code table create} prints a definition instead of reading one. */
final class ProposalOptions {
    /** What {@code --json} prints. */
    record Proposed(String definition) {}

    @Parameters(paramLabel = "TABLE", arity = "0..1", description = "The name in a proposed definition.")
    @Nullable
    TableName table;

    @Option(
            names = "--from-topic",
            paramLabel = "URL",
            description = "Only print a definition that fits the newest records of kafka://HOST:PORT/TOPIC.")
    @Nullable
    String topic;

    @Option(
            names = "--connector",
            paramLabel = "URL",
            description = "Check the Debezium connector that writes that topic, as http://HOST:8083/connectors/NAME.")
    @Nullable
    URI connector;

    @Option(
            names = "--from-iceberg",
            paramLabel = "METADATA",
            description = "Only print a definition that fits an Iceberg table. Name it as for attach-iceberg.")
    @Nullable
    String iceberg;

    @Option(names = "--rest", paramLabel = "URL", description = "The Iceberg REST catalog that has that table.")
    @Nullable
    String rest;

    @Option(names = "--warehouse", paramLabel = "NAME", description = "The warehouse of that catalog.")
    String warehouse = "";

    @Option(
            names = "--files-under",
            paramLabel = "LOCATION",
            description = "Where a proposal puts the table's files, as s3://BUCKET/PATH.")
    @Nullable
    String filesUnder;

    @Mixin
    TopicProposals many = new TopicProposals();

    boolean areGiven() {
        return table != null
                || filesUnder != null
                || many.areGiven()
                || topic != null
                || connector != null
                || iceberg != null
                || rest != null
                || !warehouse.isEmpty();
    }

    /** @param terminal is told what to check, and what to do next */
    Proposed propose(Consumer<String> terminal) {
        Consumer<String> note = text -> terminal.accept(text.replaceAll("\\p{Cc}", "?"));
        if (table != null && topic != null && iceberg == null && rest == null) {
            if (topic.contains("*")) {
                throw ExitCode.USAGE.failure(
                        "expected --namespace and --into in place of a TABLE, for a pattern of topics");
            }
            Proposed proposed = fromTopic(table, topic, note);
            note.accept("Check it, and then run: fedcat table create -f FILE");
            return proposed;
        }
        if (table != null && iceberg != null && topic == null && connector == null) {
            return fromIceberg(table, iceberg, note);
        }
        throw misuse();
    }

    TopicProposals.Written proposeMany() throws IOException {
        if (topic == null || table != null || iceberg != null || rest != null || connector != null) {
            throw ExitCode.USAGE.failure("expected --into and --namespace only beside --from-topic and --files-under");
        }
        return many.write(
                topic, (name, each, remarks) -> fromTopic(name, each, remarks).definition());
    }

    static RuntimeException misuse() {
        return ExitCode.USAGE.failure("expected either --file, or a TABLE with one of --from-topic and --from-iceberg");
    }

    private Proposed fromTopic(TableName table, String topic, Consumer<String> note) {
        if (connector != null) {
            ConnectorSettings.check(connector, note);
        }
        LogSample sample = Stores.sampleLog(topic);
        if (sample.valueFields().isEmpty()) {
            throw ExitCode.FAILED.failure(
                    sample.reason() == null
                            ? "expected records with fields in the topic; found none"
                            : "could read none of the topic's newest records: " + sample.reason());
        }
        Proposal proposal = Proposal.of(sample);
        proposal.remarks().forEach(note);
        if (connector == null && proposal.upsert() != null) {
            note.accept(ConnectorSettings.UNCHECKED);
        }
        if (sample.bad() > 0) {
            note.accept("%s could not be read, so the definition sets bad records aside. The first: %s"
                    .formatted(Text.count(sample.bad(), "record"), sample.reason()));
        }
        note.accept("This definition is from the newest %s.".formatted(Text.count(sample.records(), "record")));
        return new Proposed(ProposalText.ofTopic(table, proposal, topic, sample, filesUnder));
    }

    private Proposed fromIceberg(TableName table, String metadata, Consumer<String> note) {
        IcebergAttachment attachment = new IcebergAttachment();
        attachment.rest = rest;
        attachment.warehouse = warehouse;
        Proposal proposal = Proposal.of(attachment.find(metadata));
        List<String> attach = new ArrayList<>(List.of("fedcat", "table", "attach-iceberg", table.toString(), metadata));
        if (rest != null) {
            attach.addAll(List.of("--rest", rest, "--follow"));
        }
        if (!warehouse.isEmpty()) {
            attach.addAll(List.of("--warehouse", warehouse));
        }
        proposal.mapping().forEach((column, field) -> attach.addAll(List.of("--map", column + "=" + field)));
        proposal.remarks().forEach(note);
        note.accept(
                "Check this definition, and then run: fedcat table create -f FILE && " + ProposalText.command(attach));
        return new Proposed(ProposalText.ofFiles(table, proposal, filesUnder));
    }
}
