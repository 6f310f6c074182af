package io.fedcat.model.cluster;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.error.ErrorCode;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's configuration file, in YAML or JSON.
 *
 * @param cluster the cluster's id. Nodes with different ids never talk, so give each founding a new one.
 * @param member this node
 * @param peers where to look for the cluster. At founding, these and this node become the voters. A lone voter
 *     must list a node here before it can add it, and after a reboot it waits for all that it lists.
 * @param witnessDir memory-backed storage that outlives the process but not the boot; {@code /dev/shm} if absent
 * @param backupDir where a voter writes backups by itself. Put it on storage that outlives the voters' disks. Voters may share it.
 *     It has no default, since only the operator knows such a place. See journal/decisions/automatic-backups.md.
 * @param bind the address to listen on, if not the member's host
 * @param routes {@code host:port} to dial in place of a peer's own address, by the peer's name, for tunnels and proxies
 * @param retentionMs how long a served cut stays pinned; 10 minutes if 0. A cluster's retention only ever grows.
 * @param maxPinnedHistoryMib a pin is refused if it would keep more history than this beyond the retention. If 0, only the
 *     voters' disks limit it. A limit keeps room on the disks for other uses; there is no gain to measure. It is off because
 *     it refuses pins that would fit. Set it where the data directory shares its disk. See
 *     journal/bugs/catalog/the-leader-ended-a-live-pin.md.
 * @param maxTenantPinMs how long the pins of principals who may not read all tables can hold the horizon back; six hours if 0
 * @param snapshotEvery how many requests and ticks pass between snapshots; 200,000 if 0
 * @param electionTimeoutMs how long a follower waits for its leader; 300 if 0
 * @param eventLoops how many threads serve HTTP; chosen from the cores if 0
 * @param replica whether it is a read replica, which never votes and keeps nothing in {@code dataDir}
 * @param zone where it is. Clients and read replicas prefer the nodes in their own zone.
 * @param security TLS and credentials; see {@code docs/security.md}. They keep strangers out and tenants apart, at a cost
 *     that was not measured reliably. They are off because they need certificates, and a node without them listens only
 *     on loopback. Turn them on for any cluster that spans machines. See journal/decisions/checking-access.md.
 * @param unsecured whether it may listen beyond loopback without them. That spares the certificates; no gain in speed was
 *     measured reliably. It is off because whoever reaches the node may then do anything. Turn it on only in a network
 *     whose every member is trusted as an operator. See journal/decisions/checking-access.md.
 */
public record NodeConfig(
        String cluster,
        Member member,
        String dataDir,
        @Omittable List<Member> peers,
        @Omittable @Nullable String witnessDir,
        @Omittable @Nullable String bind,
        @Omittable Map<String, String> routes,
        @Omittable long retentionMs,
        @Omittable long maxPinnedHistoryMib,
        @Omittable long maxTenantPinMs,
        @Omittable long snapshotEvery,
        @Omittable int electionTimeoutMs,
        @Omittable int eventLoops,
        @Omittable boolean replica,
        @Omittable @Nullable String zone,
        @Omittable @Nullable SecurityConfig security,
        @Omittable boolean unsecured,
        @Omittable @Nullable String backupDir) {
    private static final Pattern CLUSTER = Pattern.compile("[\\w-]{1,64}");
    private static final Pattern ZONE = Pattern.compile("[\\w.-]{0,64}");

    public static final Duration DEFAULT_RETENTION = Duration.ofMinutes(10);

    public NodeConfig {
        if (!CLUSTER.matcher(cluster).matches()) {
            throw ErrorCode.MALFORMED.exception(
                    "expected a cluster id that matches %s; found '%.200s'", CLUSTER, cluster);
        }
        peers = peers.stream()
                .filter(peer -> !peer.name().equals(member.name()))
                .toList();
        routes = Map.copyOf(routes);
        retentionMs = orDefault("retention_ms", retentionMs, DEFAULT_RETENTION.toMillis());
        Limits.between("max_pinned_history_mib", maxPinnedHistoryMib, 0, Integer.MAX_VALUE);
        maxTenantPinMs = orDefault(
                "max_tenant_pin_ms", maxTenantPinMs, Duration.ofHours(6).toMillis());
        snapshotEvery = orDefault("snapshot_every", snapshotEvery, 200_000);
        electionTimeoutMs = (int) orDefault("election_timeout_ms", electionTimeoutMs, 300);
        Limits.between("event_loops", eventLoops, 0, 256);
        if (zone != null) {
            checkZone(zone);
        }
        if (backupDir != null && (backupDir.isBlank() || absolute(backupDir).startsWith(absolute(dataDir)))) {
            throw ErrorCode.MALFORMED.exception(
                    "expected a backup_dir outside data_dir, which a backup must outlive; found '%.200s'", backupDir);
        }
        if (replica && peers.isEmpty()) {
            throw ErrorCode.MALFORMED.exception("expected a read replica's peers to name a voter; found none");
        }
    }

    public static String checkZone(String zone) {
        if (!ZONE.matcher(zone).matches()) {
            throw ErrorCode.MALFORMED.exception("expected a zone that matches %s; found '%.200s'", ZONE, zone);
        }
        return zone;
    }

    /** Empty if it has none. */
    public String zoneName() {
        return zone == null ? "" : zone;
    }

    public NodeConfig withPeer(Member peer) {
        return withPeers(
                Stream.concat(peers.stream(), Stream.of(peer)).distinct().toList());
    }

    public NodeConfig withPeers(List<Member> newPeers) {
        return with(newPeers, security, backupDir);
    }

    public NodeConfig withBackupDir(String directory) {
        return with(peers, security, directory);
    }

    /** Lets this node name another read replica to its clients. Without security it names all. */
    public NodeConfig withReplica(Member trusted) {
        return security == null
                ? this
                : with(
                        peers,
                        security.withReplicas(Stream.concat(security.replicas().stream(), Stream.of(trusted))
                                .toList()),
                        backupDir);
    }

    private NodeConfig with(
            List<Member> newPeers, @Nullable SecurityConfig newSecurity, @Nullable String newBackupDir) {
        return new NodeConfig(
                cluster,
                member,
                dataDir,
                newPeers,
                witnessDir,
                bind,
                routes,
                retentionMs,
                maxPinnedHistoryMib,
                maxTenantPinMs,
                snapshotEvery,
                electionTimeoutMs,
                eventLoops,
                replica,
                zone,
                newSecurity,
                unsecured,
                newBackupDir);
    }

    /** Where clients find a node of this cluster. */
    public URI urlOf(Member node) {
        return node.url(scheme());
    }

    public String scheme() {
        return security == null ? "http" : "https";
    }

    public String bindAddress() {
        return bind == null ? member.host() : bind;
    }

    /** The file by which this node remembers, until the next boot, what it has promised its peers. */
    public Path witnessFile() {
        return Path.of(
                witnessDir == null ? "/dev/shm" : witnessDir, "fedcat-" + cluster + "-" + member.name() + ".witness");
    }

    private static Path absolute(String directory) {
        return Path.of(directory).toAbsolutePath().normalize();
    }

    private static long orDefault(String what, long value, long fallback) {
        return Limits.between(what, value, 0, Integer.MAX_VALUE) == 0 ? fallback : value;
    }
}
