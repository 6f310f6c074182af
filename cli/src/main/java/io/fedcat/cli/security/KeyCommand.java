package io.fedcat.cli.security;

import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.cli.support.Grid;
import io.fedcat.model.access.AccessKey;
import io.fedcat.model.access.Secret;
import io.fedcat.model.request.ChangeAccess;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "key", description = "Make, list and revoke access keys: the catalog's own credentials.")
public final class KeyCommand extends CatalogCommand {
    record Made(String id, String principal, String secret) {}

    @Command(
            description =
                    "Make a key, and print its secret. The catalog keeps only a hash, so it is never shown again.")
    void create(
            @Parameters(paramLabel = "PRINCIPAL", description = "Who it stands for. One may have several.")
                    String principal,
            @Option(
                            names = "--ttl",
                            paramLabel = "TIME",
                            description = "How long it lasts. Default: until it is revoked.")
                    @Nullable
                    Duration ttl) {
        Secret secret = Secret.random();
        AccessKey key = new AccessKey(
                secret.sha256(),
                principal,
                ttl == null ? 0 : Instant.now().plus(ttl).getEpochSecond());
        save(ChangeAccess.addKey(key));
        note("made key " + key.id() + " for " + principal);
        print(new Made(key.id(), principal, secret.text()), secret.text());
    }

    @Command(description = "List your keys, or for an admin, everybody's.")
    void list() {
        List<AccessKey> keys = catalog().access().join().keys();
        Grid grid = new Grid("KEY", "PRINCIPAL", "EXPIRES");
        keys.forEach(key -> grid.row(
                key.id(), key.principal(), key.expiresAtS() == 0 ? null : Instant.ofEpochSecond(key.expiresAtS())));
        print(keys, grid);
    }

    @Command(description = "Revoke a key. From then on it reads and writes nothing, also on connections that are open.")
    void revoke(@Parameters(paramLabel = "KEY", description = "As 'key list' shows it.") String id) {
        print(save(ChangeAccess.removeKey(id)), "Revoked key " + id + ".");
    }
}
