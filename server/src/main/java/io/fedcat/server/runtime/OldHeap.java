package io.fedcat.server.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;

/** The part of the heap that holds what has outlived a collection, whichever collector runs. */
public final class OldHeap {
    public static final OldHeap OF_THIS_PROCESS = new OldHeap(ManagementFactory.getMemoryPoolMXBeans());

    private final List<MemoryPoolMXBean> pools;

    /** A collector without generations, such as Shenandoah or the ZGC of JDK 17, lets garbage fill the heap between its cycles. */
    private final boolean hasYoung;

    public OldHeap(List<MemoryPoolMXBean> all) {
        pools = all.stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP && !isYoung(pool))
                .toList();
        hasYoung = all.stream().anyMatch(OldHeap::isYoung);
    }

    public long usedBytes() {
        return pools.stream()
                .mapToLong(pool -> (hasYoung ? pool.getUsage() : pool.getCollectionUsage()).getUsed())
                .sum();
    }

    /** Under some collectors it is well short of the whole heap. */
    public long mostBytes() {
        return pools.stream()
                .mapToLong(pool -> pool.getUsage().getMax())
                .filter(max -> max > 0)
                .max()
                .orElseGet(Runtime.getRuntime()::maxMemory);
    }

    private static boolean isYoung(MemoryPoolMXBean pool) {
        return pool.getName().contains("Eden") || pool.getName().contains("Young");
    }
}
