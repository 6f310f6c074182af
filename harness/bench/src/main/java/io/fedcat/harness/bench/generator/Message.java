package io.fedcat.harness.bench.generator;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.fedcat.harness.bench.check.Findings;
import io.fedcat.harness.bench.measure.Cell;
import io.fedcat.harness.bench.measure.Pulse;
import io.fedcat.harness.bench.measure.Usage;
import io.fedcat.harness.bench.read.Offer;
import io.fedcat.harness.bench.schedule.Share;
import io.fedcat.harness.bench.subject.Tuning;
import io.fedcat.harness.bench.workload.Workload;
import io.fedcat.model.codec.Omittable;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What passes between the coordinator and a generator. Each order is answered with {@link Done} or {@link Failed}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(Message.Prepare.class),
    @JsonSubTypes.Type(Message.Connect.class),
    @JsonSubTypes.Type(Message.Start.class),
    @JsonSubTypes.Type(Message.Send.class),
    @JsonSubTypes.Type(Message.Stop.class),
    @JsonSubTypes.Type(Message.Finish.class),
    @JsonSubTypes.Type(Message.Done.class),
    @JsonSubTypes.Type(Message.Failed.class),
    @JsonSubTypes.Type(Message.Known.class),
    @JsonSubTypes.Type(Message.Evidence.class),
    @JsonSubTypes.Type(Message.Tally.class),
    @JsonSubTypes.Type(Message.Closing.class)
})
@SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
public sealed interface Message {
    /**
     * The first order: create your tables.
     *
     * @param tireless whether movers hand off as fast as they can
     * @param sharedFile for the highest known version, if there are several generators and all are on one machine
     */
    record Prepare(
            Share share,
            String system,
            List<URI> nodes,
            Workload workload,
            String runId,
            boolean tireless,
            Tuning tuning,
            @Omittable @Nullable String sharedFile)
            implements Message {}

    /** All tables exist: connect your clients. */
    record Connect() implements Message {}

    /** The run's time will be {@code start} in {@code lead} nanoseconds. Start your writers then. */
    record Start(long lead, long start, long end) implements Message {}

    /** Send your share of these cuts. */
    record Send(Offer offer) implements Message {}

    /** End the run, settle your commits and send the last of your evidence. */
    record Stop() implements Message {}

    /** All evidence has been passed on: report what is left. */
    record Finish() implements Message {}

    record Done() implements Message {}

    record Failed(String why) implements Message {}

    /** A version that some generator has had acknowledged or served. The coordinator passes it to the others. */
    record Known(long version) implements Message {}

    /** Sightings and held cuts, for the generator that owns their tables. The coordinator passes them on unread. */
    record Evidence(int owner, byte[] items) implements Message {}

    /** What a generator has measured and found since its last tally, and its usage at the start of {@code second}. */
    record Tally(List<Cell> cells, Findings.Tally findings, int second, Usage usage) implements Message {}

    /** A generator's last words, with the {@link Pulse}s of its {@code Watch}. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Closing(long checked, long unsettled, List<String> troubles, byte[] cuts, Map<Integer, byte[]> commits)
            implements Message {}
}
