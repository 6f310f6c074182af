package io.fedcat.local.stores;

import static java.util.stream.Collectors.toMap;

import io.fedcat.local.LocalClusterException;
import io.fedcat.local.Patience;
import io.fedcat.local.net.Port;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;

/** Kafka as one process that is both broker and controller. */
public final class KafkaBroker extends StoreServer {
    private static final String CLUSTER_ID = "fedcat-local-cluster-A";

    private final Port controller = Port.reserveAny();

    public KafkaBroker(Path dir) {
        super("Kafka", dir);
    }

    @Override
    public String location() {
        return "kafka://" + address();
    }

    /** Creates a topic, and returns its location once the broker serves every partition. */
    public String createTopic(String name, int partitions, Map<String, String> config) {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", address()))) {
            // An error is judged below: a request that was sent again finds that the topic exists.
            succeeds(admin.createTopics(List.of(new NewTopic(name, partitions, (short) 1).configs(config)))
                    .all());
            Map<TopicPartition, OffsetSpec> ends = IntStream.range(0, partitions)
                    .boxed()
                    .collect(toMap(partition -> new TopicPartition(name, partition), partition -> OffsetSpec.latest()));
            if (!Patience.until(
                    Patience.LONG, () -> succeeds(admin.listOffsets(ends).all()))) {
                throw new LocalClusterException("Kafka does not serve the new topic " + name);
            }
        }
        return location() + "/" + name;
    }

    @Override
    List<String> install() throws IOException {
        String classPath = Artifacts.classPath("kafka", dir);
        String config = Files.writeString(dir.resolve("server.properties"), """
                        process.roles=broker,controller
                        node.id=1
                        listeners=PLAINTEXT://%1$s,CONTROLLER://%2$s
                        controller.listener.names=CONTROLLER
                        controller.quorum.voters=1@%2$s
                        log.dirs=%3$s
                        auto.create.topics.enable=false
                        offsets.topic.replication.factor=1
                        transaction.state.log.replication.factor=1
                        transaction.state.log.min.isr=1
                        transaction.state.log.num.partitions=1
                        # Each partition's indexes are made at their full size.
                        log.index.size.max.bytes=262144
                        log.cleaner.dedupe.buffer.size=8388608
                        # A broker that was killed cannot register again until its session has ended.
                        broker.heartbeat.interval.ms=1000
                        broker.session.timeout.ms=4000
                        """.formatted(
                                address(), Port.HOST + ":" + controller.number(), dir.resolve("data")))
                .toString();
        List<String> format = java(classPath, "kafka.tools.StorageTool", "format", "-t", CLUSTER_ID, "-c", config);
        run("Formatting Kafka's storage", new ProcessBuilder(format), dir.resolve("format.log"));
        return java(classPath, "kafka.Kafka", config);
    }

    @Override
    String readyLine() {
        return "Kafka Server started";
    }

    @Override
    public synchronized void close() {
        super.close();
        controller.close();
    }

    private static boolean succeeds(KafkaFuture<?> call) {
        return call.toCompletionStage()
                .handle((result, failure) -> failure == null)
                .toCompletableFuture()
                .join();
    }
}
