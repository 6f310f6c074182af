package io.fedcat.acceptance.support;

import io.fedcat.client.FedcatClient;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.LocalCluster;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Gives all the tests of a class the same three voters, and a client of them. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
public abstract class SharedCluster {
    @RegisterExtension
    protected final Testbed testbed = new Testbed();

    protected LocalCluster cluster;
    protected FedcatClient client;

    protected ClusterBuilder settings(ClusterBuilder threeVoters) {
        return threeVoters;
    }

    @BeforeAll
    final void start() {
        cluster = testbed.cluster(builder -> settings(builder.nodes(3)));
        client = testbed.client(cluster);
    }
}
