package io.fedcat.acceptance.support;

import io.fedcat.client.ClientOptions;
import io.fedcat.client.Credentials;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.ClusterBuilder;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.access.AccessKey;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.access.Secret;
import io.fedcat.model.cluster.SecurityConfig;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.Request;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** A secured cluster with an OIDC provider and a table, and short ways to make principals. */
public record Secured(Testbed testbed, LocalCluster cluster, Provider provider, FedcatClient operator) {
    public static Secured start(Testbed testbed, UnaryOperator<ClusterBuilder> shape) throws IOException {
        Provider provider = testbed.closing(new Provider());
        LocalCluster cluster =
                testbed.cluster(builder -> shape.apply(builder.secured(settings -> trusting(provider, settings))));
        Secured secured = new Secured(testbed, cluster, provider, testbed.client(cluster));
        secured.save(Commit.of("test", Events.definition(Events.NAME, 2)));
        return secured;
    }

    private static SecurityConfig trusting(Provider provider, SecurityConfig plain) {
        return new SecurityConfig(
                plain.certificate(),
                plain.privateKey(),
                plain.authority(),
                plain.operatorKeys(),
                provider.config(),
                0,
                0,
                0,
                plain.replicas());
    }

    public <R extends Receipt> R save(Request<R> request) {
        return operator.submit(request).join().orThrow();
    }

    public void grant(String to, Privilege privilege, String scope) {
        save(ChangeAccess.addGrants(new Grant(to, privilege, new Scope(scope))));
    }

    /** @param expiresAtS 0 for never */
    public String key(String principal, long expiresAtS) {
        Secret secret = Secret.random();
        save(ChangeAccess.addKey(new AccessKey(secret.sha256(), principal, expiresAtS)));
        return secret.text();
    }

    public String key(String principal, Privilege privilege, String scope) {
        grant(principal, privilege, scope);
        return key(principal, 0);
    }

    public void revoke(String secret) {
        save(ChangeAccess.removeKey(AccessKey.idOf(new Secret(secret).sha256())));
    }

    public FedcatClient client(Supplier<String> credential) {
        ClientOptions options = cluster.clientOptions().withTimeout(Checks.PATIENCE);
        return testbed.client(options.withCredentials(new Credentials(
                () -> Optional.of(credential.get()), options.credentials().authority())));
    }
}
