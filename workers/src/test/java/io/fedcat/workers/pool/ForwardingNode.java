package io.fedcat.workers.pool;

import io.fedcat.client.transport.InProcessNode;
import io.fedcat.client.transport.Reply;
import io.fedcat.client.transport.Tasks;
import io.fedcat.model.table.CatalogTag;
import java.util.concurrent.CompletableFuture;

/** Stands between a client and a node, for a test that delays, counts or spoils some calls. */
interface ForwardingNode extends InProcessNode {
    InProcessNode real();

    @Override
    default CatalogTag tag() {
        return real().tag();
    }

    @Override
    default Tasks newTasks() {
        return real().newTasks();
    }

    @Override
    default CompletableFuture<Reply> cut(byte[] wanted) {
        return real().cut(wanted);
    }

    @Override
    default CompletableFuture<Reply> submit(byte[] submission) {
        return real().submit(submission);
    }
}
