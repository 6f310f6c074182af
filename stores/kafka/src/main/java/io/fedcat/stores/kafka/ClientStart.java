package io.fedcat.stores.kafka;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.HostResolver;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.KafkaAdminClient;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.internals.ProducerInterceptors;
import org.apache.kafka.clients.producer.internals.ProducerMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.utils.Time;

/**
 * Makes an admin client or a producer whose own thread connects only after the client has been prepared. The constructors start that
 * thread, so its first connection could otherwise come before the {@link ReplyLimit}. The thread is held where it first asks for
 * the time or for an address. A client of another version of the library, as an engine may bring, starts at once if it differs.
 */
final class ClientStart implements Time {
    /** A constructor that fails waits for the thread that it has started. */
    private static final long LONGEST_HOLD_MINUTES = 5;

    private final Thread maker = Thread.currentThread();
    private final CountDownLatch prepared = new CountDownLatch(1);

    private interface Making<C> {
        C make() throws ReflectiveOperationException;
    }

    private ClientStart() {}

    static Admin admin(Map<String, Object> config, Consumer<Object> prepare) {
        ClientStart start = new ClientStart();
        return start.make(() -> start.heldAdmin(config), () -> Admin.create(config), prepare);
    }

    static Producer<byte[], byte[]> producer(Map<String, Object> settings, Consumer<Object> prepare) {
        Map<String, Object> config = new HashMap<>(settings);
        config.put(ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
        config.put(ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
        ClientStart start = new ClientStart();
        return start.make(() -> start.heldProducer(config), () -> new KafkaProducer<>(config), prepare);
    }

    private <C> C make(Making<C> held, Supplier<C> plain, Consumer<Object> prepare) {
        try {
            C client;
            try {
                client = held.make();
            } catch (InvocationTargetException e) {
                throw e.getCause() instanceof RuntimeException refusal ? refusal : new KafkaException(e.getCause());
            } catch (ReflectiveOperationException | LinkageError otherVersion) {
                client = plain.get();
            }
            prepare.accept(client);
            return client;
        } finally {
            prepared.countDown();
        }
    }

    private Admin heldAdmin(Map<String, Object> config) throws ReflectiveOperationException {
        Class<?> timeouts = Class.forName(KafkaAdminClient.class.getName() + "$TimeoutProcessorFactory");
        Method create = KafkaAdminClient.class.getDeclaredMethod(
                "createInternal", AdminClientConfig.class, timeouts, HostResolver.class);
        create.setAccessible(true);
        HostResolver resolver = host -> {
            hold();
            return new DefaultHostResolver().resolve(host);
        };
        return (Admin) create.invoke(null, new AdminClientConfig(config), null, resolver);
    }

    @SuppressWarnings("unchecked") // The settings name the serializers of bytes.
    private Producer<byte[], byte[]> heldProducer(Map<String, Object> config) throws ReflectiveOperationException {
        Constructor<?> create = KafkaProducer.class.getDeclaredConstructor(
                ProducerConfig.class,
                Serializer.class,
                Serializer.class,
                ProducerMetadata.class,
                KafkaClient.class,
                ProducerInterceptors.class,
                ApiVersions.class,
                Time.class);
        create.setAccessible(true);
        return (Producer<byte[], byte[]>)
                create.newInstance(new ProducerConfig(config), null, null, null, null, null, new ApiVersions(), this);
    }

    @Override
    public long milliseconds() {
        hold();
        return Time.SYSTEM.milliseconds();
    }

    @Override
    public long nanoseconds() {
        return Time.SYSTEM.nanoseconds();
    }

    @Override
    public void sleep(long ms) {
        Time.SYSTEM.sleep(ms);
    }

    private void hold() {
        if (prepared.getCount() > 0 && !maker.equals(Thread.currentThread())) {
            try {
                prepared.await(LONGEST_HOLD_MINUTES, TimeUnit.MINUTES);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }
}
