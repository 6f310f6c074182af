package io.fedcat.cli.security;

import static java.util.stream.Collectors.joining;

import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.local.Keyring;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.SecurityConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "security", description = "Make certificates and the operator's key. See docs/security.md.")
public final class SecurityCommand extends CatalogCommand {
    /** What each node's configuration file gains. */
    record Section(String cluster, Member member, SecurityConfig security) {}

    static final class Nodes {
        @Option(
                names = "--dir",
                required = true,
                paramLabel = "DIR",
                description = "Where the cluster's secrets are kept.")
        Path dir;

        @Option(
                names = "--cluster",
                required = true,
                paramLabel = "ID",
                description = "As in the nodes' configuration.")
        String cluster;

        @Option(
                names = "--also",
                paramLabel = "HOST",
                description = "Another name by which clients reach the nodes, such as a load balancer's.")
        List<String> otherHosts = new ArrayList<>();

        @Option(names = "--ttl", paramLabel = "TIME", description = "How long the certificates last. Default: 365d.")
        Duration lifetime = Keyring.USUAL_LIFETIME;

        @Parameters(paramLabel = "MEMBER", arity = "1..*", description = "Each node, as name@host:httpPort:peerPort.")
        List<Member> members;

        List<Section> certify(Keyring keyring) {
            return members.stream()
                    .map(member -> new Section(cluster, member, keyring.certify(cluster, member, otherHosts, lifetime)))
                    .toList();
        }
    }

    @Command(
            description =
                    "Make an authority, a certificate for each node, and the key of the first admin: the operator.")
    void init(@Mixin Nodes nodes) {
        Keyring keyring = Keyring.create(nodes.dir);
        List<Section> sections = nodes.certify(keyring);
        print(
                sections,
                text(sections) + "\n\n# To act as the operator. Keep its secret, and ca.key, off the nodes.\n"
                        + exports(keyring));
    }

    @Command(
            description =
                    "Make certificates for more nodes, or renew some. A running node takes up its new files by itself.")
    void certify(@Mixin Nodes nodes) {
        List<Section> sections = nodes.certify(new Keyring(nodes.dir));
        print(sections, text(sections));
    }

    /** Shell lines that make later commands the operator's. */
    public static String exports(Keyring keyring) {
        return exports(keyring.environment());
    }

    /** Lines that set these variables in a shell. */
    public static String exports(Map<String, String> variables) {
        return variables.entrySet().stream()
                .map(variable -> "export " + variable.getKey() + "=" + quoted(variable.getValue()))
                .collect(joining("\n"));
    }

    /** URLs need no quotes, and scripts may read them from these lines. */
    private static String quoted(String value) {
        return value.matches("[a-z+]+://[\\w.,:/]+") ? value : "'" + value.replace("'", "'\\''") + "'";
    }

    private static String text(List<Section> sections) {
        return sections.stream()
                .map(each -> """
                        # For the configuration of %s, which needs these four files:
                        security:
                          certificate: %s
                          private_key: %s
                          authority: %s
                          operator_keys: %s""".formatted(
                                each.member.name(),
                                each.security.certificate(),
                                each.security.privateKey(),
                                each.security.authority(),
                                each.security.operatorKeys()))
                .collect(joining("\n\n"));
    }
}
