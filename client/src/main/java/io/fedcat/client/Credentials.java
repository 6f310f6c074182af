package io.fedcat.client;

import io.fedcat.client.transport.SecretFiles;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a client needs at {@code https} URLs. Over plain {@code http} it shows no credential.
 *
 * @param credential an access key's secret or a JWT. It is asked for each connection and each HTTP request, on the
 *     client's event loop, so it may change as often as it likes, but must be at hand.
 * @param authority a PEM file of the certificates that may sign a node's; absent for those that the JDK trusts
 */
public record Credentials(
        Supplier<Optional<String>> credential, @Nullable Path authority) {
    public static final Credentials NONE = new Credentials(Optional::empty, null);

    public static final String CREDENTIAL = "FEDCAT_CREDENTIAL";
    public static final String CREDENTIAL_FILE = "FEDCAT_CREDENTIAL_FILE";
    public static final String AUTHORITY_FILE = "FEDCAT_CA_FILE";

    /** From {@value #CREDENTIAL} or else {@value #CREDENTIAL_FILE}, and from {@value #AUTHORITY_FILE}. */
    public static Credentials fromEnvironment() {
        return from(System.getenv());
    }

    public static Credentials from(Map<String, String> environment) {
        Credentials trusting = variable(environment, AUTHORITY_FILE)
                .map(Path::of)
                .map(NONE::trusting)
                .orElse(NONE);
        return variable(environment, CREDENTIAL)
                .map(trusting::showing)
                .or(() -> variable(environment, CREDENTIAL_FILE).map(Path::of).map(trusting::showingFile))
                .orElse(trusting);
    }

    public Credentials showing(String fixed) {
        return new Credentials(() -> Optional.of(fixed.strip()), authority);
    }

    /** The file is read each time, so whatever renews a JWT need only replace it. */
    public Credentials showingFile(Path file) {
        return new Credentials(
                () -> Optional.of(SecretFiles.read(file, "a credential").strip()), authority);
    }

    public Credentials trusting(Path authorityFile) {
        return new Credentials(credential, authorityFile);
    }

    private static Optional<String> variable(Map<String, String> environment, String name) {
        return Optional.ofNullable(environment.get(name)).filter(value -> !value.isBlank());
    }
}
