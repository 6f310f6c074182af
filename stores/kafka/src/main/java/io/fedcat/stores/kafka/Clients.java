package io.fedcat.stores.kafka;

import io.fedcat.data.error.StoreException;
import io.fedcat.stores.Outage;
import io.fedcat.stores.SharedClients;
import io.fedcat.stores.StoreAnswers;
import io.fedcat.stores.kafka.Cluster.Errand;
import io.fedcat.stores.location.Address;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/** One log's way to its {@link Cluster}. It remembers an outage for itself alone, so that a topic without a leader fails no other's calls. */
final class Clients implements AutoCloseable {
    private final SharedClients.@Nullable Lease<Cluster> lease;
    private final Cluster cluster;
    private final Outage outage = new Outage();

    /** Not the cluster's to remember, since another may have taken its address before the next log is opened. */
    private volatile @Nullable String clusterId;

    Clients(Address address, Map<String, String> settings) {
        this.lease = Cluster.lease(address.hosts(), settings);
        this.cluster = lease.client();
    }

    /** For a part of the cluster itself, which must not keep it open. */
    Clients(Cluster cluster) {
        this.lease = null;
        this.cluster = cluster;
    }

    SharedBoards sharedBoards() {
        return cluster.sharedBoards();
    }

    Map<String, String> settings() {
        return cluster.settings();
    }

    RegistryClient registry() {
        return cluster.registry();
    }

    Admin admin() {
        return cluster.admin(Errand.QUESTION);
    }

    /** Makes a request that may be repeated, as it is if its client is replaced meanwhile. */
    <T> T ask(String what, Function<Admin, Future<T>> request) {
        return call(Errand.QUESTION, what, request);
    }

    /** As {@link #ask}, in one request with other threads' questions of the same kind. */
    <T> T askTogether(String what, Function<Questions, Future<T>> question) {
        return ask(what, admin -> question.apply(cluster.questionsTo(admin)));
    }

    /** As {@link #askTogether}, for a question that nobody else has. */
    <T> T askAlone(String what, Function<Questions, Future<T>> question) {
        return call(Errand.SEARCH, what, admin -> question.apply(new Questions(admin)));
    }

    /** As {@link #ask}, for a request that waits for other brokers and would hold up the questions. */
    <T> T change(String what, Function<Admin, Future<T>> request) {
        return call(Errand.CHANGE, what, request);
    }

    private <T> T call(Errand errand, String what, Function<Admin, Future<T>> request) {
        while (true) {
            Admin asked = cluster.admin(errand);
            try {
                return outage.call(() -> await(what, request.apply(asked)));
            } catch (StoreException e) {
                if (e.getCause() instanceof AuthenticationException) {
                    cluster.replace(asked);
                    throw e;
                }
                if (!cluster.wasReplaced(asked)) {
                    throw e;
                }
            }
        }
    }

    String clusterId() {
        String id = clusterId;
        if (id == null) {
            id = askForClusterId();
            clusterId = id;
        }
        return id;
    }

    String askForClusterId() {
        return String.valueOf(this.<String>askTogether("ask for the cluster's id", Questions::clusterId));
    }

    String hosts() {
        return cluster.hosts();
    }

    <T> T withConnections(Function<BrokerConnections, T> work) {
        return work.apply(cluster.connections());
    }

    /** Sends records, and returns the offset after the last once every replica in sync has them all. */
    long send(List<ProducerRecord<byte[], byte[]>> records) {
        Producer<byte[], byte[]> sender = cluster.producer();
        try {
            return sendBy(sender, records);
        } catch (StoreException e) {
            // A refused login or right can leave a producer failing for good, and for every log.
            if (!(e.getCause() instanceof RetriableException || e.getCause() instanceof InterruptedException)) {
                cluster.replace(sender);
            }
            throw e;
        }
    }

    private long sendBy(Producer<byte[], byte[]> sender, List<ProducerRecord<byte[], byte[]>> records) {
        try {
            List<Future<RecordMetadata>> sent =
                    records.stream().map(sender::send).toList();
            long end = 0;
            for (Future<RecordMetadata> record : sent) {
                end = await("append to " + records.get(0).topic(), record).offset() + 1;
            }
            return end;
        } catch (KafkaException | IllegalStateException e) {
            // The client throws the second once it has been closed.
            throw failure("append to " + records.get(0).topic(), e);
        }
    }

    /** A producer that is the caller's to close, with these settings above the user's. */
    Producer<byte[], byte[]> newProducer(Map<String, String> own) {
        return cluster.newProducer(own);
    }

    /** A consumer for this thread alone, until it is given back. If it throws a {@code WakeupException}, discard it and borrow another. */
    Consumer<byte[], byte[]> borrow() {
        return cluster.borrow();
    }

    void giveBack(Consumer<byte[], byte[]> consumer) {
        cluster.giveBack(consumer);
    }

    /** Closes a consumer that was borrowed. */
    void discard(Consumer<byte[], byte[]> consumer) {
        cluster.discard(consumer);
    }

    /** @param what finishes the sentence "could not ..." */
    <T> T await(String what, Future<T> result) {
        try {
            T answer = result.get();
            StoreAnswers.noteOne();
            return answer;
        } catch (ExecutionException e) {
            throw failure(what, e.getCause() == null ? e : e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw failure(what, e);
        }
    }

    StoreException failure(String what, Throwable cause) {
        return cluster.failure(what, cause);
    }

    @Override
    public void close() {
        if (lease != null) {
            lease.close();
        }
    }
}
