package io.fedcat.catalog.collections;

import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.pcollections.TreePSet;

/** Builds a large tree at once, without the million comparisons and nodes of a {@link TreeSet} in between. */
@SuppressWarnings("JdkObsolete") // The library builds a tree only from a SortedSet.
public final class InOrder<T> extends AbstractSet<T> implements SortedSet<T> {
    private final List<T> items;
    private final Comparator<? super T> order;

    private InOrder(List<T> items, Comparator<? super T> order) {
        this.items = items;
        this.order = order;
    }

    /** Sorting takes one pass over items that are nearly in order. None may be there twice. */
    public static <T> TreePSet<T> treeOf(List<T> items, Comparator<? super T> order) {
        List<T> sorted = new ArrayList<>(items);
        sorted.sort(order);
        return TreePSet.fromSortedSet(new InOrder<>(sorted, order));
    }

    @Override
    public Iterator<T> iterator() {
        return items.iterator();
    }

    @Override
    public int size() {
        return items.size();
    }

    @Override
    public Comparator<? super T> comparator() {
        return order;
    }

    @Override
    public T first() {
        return items.get(0);
    }

    @Override
    public T last() {
        return items.get(items.size() - 1);
    }

    @Override
    public SortedSet<T> subSet(T from, T to) {
        return new TreeSet<>(this).subSet(from, to);
    }

    @Override
    public SortedSet<T> headSet(T to) {
        return new TreeSet<>(this).headSet(to);
    }

    @Override
    public SortedSet<T> tailSet(T from) {
        return new TreeSet<>(this).tailSet(from);
    }
}
