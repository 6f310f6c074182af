package io.fedcat.engines.splits;

import static io.fedcat.client.Blocking.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.Limits;
import io.fedcat.model.report.TableList;
import io.fedcat.model.table.TableName;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names of a catalog's tables, in order. Pages are fetched as they are needed. */
public final class TableNames {
    private TableNames() {}

    public static Stream<TableName> all(FedcatClient client) {
        return list(client, null);
    }

    public static Stream<String> namespaces(FedcatClient client) {
        return await(client.namespaces()).stream();
    }

    public static Stream<TableName> in(FedcatClient client, String namespace) {
        return list(client, namespace);
    }

    /** @param namespace null for all */
    public static Stream<TableList> pages(FedcatClient client, @Nullable String namespace) {
        return Stream.iterate(
                page(client, namespace, null),
                Objects::nonNull,
                last -> last.more() ? page(client, namespace, lastOf(last)) : null);
    }

    private static Stream<TableName> list(FedcatClient client, @Nullable String namespace) {
        return pages(client, namespace).flatMap(page -> page.tables().stream()).map(TableList.Entry::name);
    }

    private static TableList page(FedcatClient client, @Nullable String namespace, @Nullable TableName after) {
        return await(client.tables(namespace, after, Limits.PAGE_SIZE));
    }

    private static TableName lastOf(TableList page) {
        return page.tables().get(page.tables().size() - 1).name();
    }
}
