package io.fedcat.server.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.storage.LogManager;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Lets a voter write a snapshot and keep its log. The library drops the log up to the snapshot before, which is seconds old. A
 * follower that had been away for longer would be sent the whole of a large catalog, in place of a few seconds of entries.
 *
 * <p>So the library's log is not told of such a snapshot. It is then as it would be had the snapshot never been written, and it has
 * every entry after the last one that it knows of.
 */
final class LogKeeper {
    private final AtomicBoolean keepAtNext = new AtomicBoolean();

    /** The library has no setting for this. If a new release renames these fields, no node starts, and so no test passes. */
    void install(Node node) {
        try {
            Object executor = requireNonNull(field(node, "snapshotExecutor").get(node));
            Field known = field(executor, "logManager");
            known.set(executor, sparing((LogManager) requireNonNull(known.get(executor))));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Expected the Raft library to tell its log of snapshots through a field", e);
        }
    }

    /** It holds for the snapshot that is being saved or loaded now. One that is loaded must never keep the log. */
    void keep(boolean keep) {
        keepAtNext.set(keep);
    }

    private Object sparing(LogManager log) {
        return Proxy.newProxyInstance(
                LogManager.class.getClassLoader(), new Class<?>[] {LogManager.class}, (proxy, method, arguments) -> {
                    try {
                        return method.getName().equals("setSnapshot") && keepAtNext.getAndSet(false)
                                ? null
                                : method.invoke(log, arguments);
                    } catch (InvocationTargetException e) {
                        throw requireNonNull(e.getCause());
                    }
                });
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
