package io.fedcat.harness.queries.live;

import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.publish.Publisher;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The process that appends the events of an {@link EventSchedule} to the log of a {@link LiveTable}, and publishes them. */
public final class Producers {
    private Producers() {}

    /** The arguments are the catalog's URLs, and the schedule's start and rate. */
    public static void main(String[] arguments) {
        WorkerContext context = Workers.context(arguments[0]);
        EventSchedule schedule = new EventSchedule(Long.parseLong(arguments[1]), Integer.parseInt(arguments[2]));
        new Publisher(context.withName("publisher"), LiveTable.LOG, Publisher.DEFAULT_EVERY).start();

        Table table = context.client().cut(LiveTable.NAME).join().table();
        String location = table.source(LiveTable.LOG).location();
        if (location.startsWith("kafka:")) {
            produce(schedule, 1, 20, kafkaAt(URI.create(location)));
        } else {
            // Each append is a sync, so the local log takes fewer and larger batches, on many threads.
            LogStore log = context.stores().log(table, table.source(LiveTable.LOG));
            produce(schedule, 16, 100, log::append);
        }
    }

    private static BiConsumer<Integer, List<byte[]>> kafkaAt(URI topic) {
        Producer<byte[], byte[]> producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", topic.getAuthority(), "linger.ms", 20, "batch.size", 65_536),
                new ByteArraySerializer(),
                new ByteArraySerializer());
        String name = topic.getPath().substring(1);
        return (lane, records) -> records.forEach(record -> {
            var unused = producer.send(new ProducerRecord<>(name, lane, null, record), (sent, failure) -> {
                if (failure != null) {
                    halt(failure);
                }
            });
        });
    }

    private static void produce(
            EventSchedule schedule, int threads, int everyMs, BiConsumer<Integer, List<byte[]>> append) {
        ScheduledExecutorService producers = Executors.newScheduledThreadPool(threads);
        long[] next = new long[EventSchedule.LANES];
        for (int each = 0; each < EventSchedule.LANES; each++) {
            int lane = each;
            Runnable appendWhatIsDue = () -> {
                List<byte[]> records = new ArrayList<>();
                for (long due = schedule.countDue(lane, System.currentTimeMillis()); next[lane] < due; next[lane]++) {
                    records.add(schedule.json(lane, next[lane]));
                }
                try {
                    if (!records.isEmpty()) {
                        append.accept(lane, records);
                    }
                } catch (RuntimeException e) {
                    halt(e);
                }
            };
            var unused = producers.scheduleAtFixedRate(
                    appendWhatIsDue, (long) lane * everyMs / EventSchedule.LANES, everyMs, TimeUnit.MILLISECONDS);
        }
    }

    /** After a lost append the log would no longer follow the schedule, and right answers would be called wrong. */
    private static void halt(Exception failure) {
        System.out.println("A producer failed: " + failure);
        Runtime.getRuntime().halt(1);
    }
}
