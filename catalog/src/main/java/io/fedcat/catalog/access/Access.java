package io.fedcat.catalog.access;

import io.fedcat.catalog.budget.Shares;
import io.fedcat.catalog.collections.Intact;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.model.Limits;
import io.fedcat.model.access.AccessKey;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Identity;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.codec.MemorySum;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.AccessList;
import io.fedcat.model.request.ChangeAccess;
import java.io.IOException;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** The access keys and the grants. It stays the same instance until they change, so what follows from it can be kept. */
public final class Access {
    public static final long GRANT_BYTES = 800;

    public static final Access EMPTY = new Access(TreePMap.empty(), TreePMap.empty(), 0, Shares.NONE);

    private final TreePMap<String, KeptKey> keysById;
    private final TreePMap<String, Holdings> byGrantee;
    private final int grantCount;
    private final Shares charges;

    private record KeptKey(AccessKey key, long checksum) {
        static long sumOf(AccessKey key) {
            return MemorySum.add(MemorySum.add(key.expiresAtS(), key.sha256()), key.principal());
        }

        AccessKey intact() {
            MemorySum.require(checksum, sumOf(key), "an access key");
            return key;
        }
    }

    private Access(
            TreePMap<String, KeptKey> keysById, TreePMap<String, Holdings> byGrantee, int grantCount, Shares charges) {
        this.keysById = keysById;
        this.byGrantee = byGrantee;
        this.grantCount = grantCount;
        this.charges = charges;
    }

    /** The key whose secret has this hash. */
    public @Nullable AccessKey findKey(String sha256) {
        AccessKey key = keyOf(AccessKey.idOf(sha256));
        return key != null && key.sha256().equals(sha256) ? key : null;
    }

    /** @throws CatalogException {@code unauthenticated}, if its key has been removed */
    public Rights rightsOf(Identity identity) {
        if (identity.isAnyone() || identity.equals(Identity.OPERATOR)) {
            return Rights.unlimited(identity);
        }
        AccessKey key = keyOf(identity.keyId());
        if (!identity.keyId().isEmpty() && (key == null || !key.principal().equals(identity.principal()))) {
            throw ErrorCode.UNAUTHENTICATED.exception(
                    "expected a live access key; found %s, which was revoked", identity.keyId());
        }
        return Rights.of(
                identity,
                Stream.concat(Stream.of(identity.principal()), identity.groups().stream())
                        .map(this::heldBy)
                        .filter(held -> !held.isEmpty())
                        .toList());
    }

    public AccessList listFor(Rights asker) {
        Identity self = asker.identity();
        boolean seesAllKeys = asker.has(Privilege.ADMIN, Scope.ALL);
        return new AccessList(
                keys().filter(key -> seesAllKeys || key.principal().equals(self.principal()))
                        .toList(),
                grants().filter(grant -> grant.to().equals(self.principal())
                                || self.groups().contains(grant.to())
                                || asker.has(Privilege.ADMIN, grant.scope()))
                        .toList());
    }

    /** The memory that the grants on each namespace take. The keys, and the grants on all tables, count as those of {@code *}. */
    public Shares charges() {
        return charges;
    }

    /** The one that it is charged to. */
    public static String namespaceOf(Grant grant) {
        String scope = grant.scope().text();
        return scope.contains(".") ? scope.substring(0, scope.indexOf('.')) : scope;
    }

    public int keyCount() {
        return keysById.size();
    }

    public Access withoutKeys() {
        Access rest = this;
        for (String id : keysById.keySet()) {
            rest = rest.withoutKey(id);
        }
        return rest;
    }

    public Access withoutGrants() {
        Access rest = this;
        for (Grant grant : grants().toList()) {
            rest = rest.without(grant);
        }
        return rest;
    }

    public Access change(ChangeAccess change) {
        Access next = this;
        for (String id : change.removeKeys()) {
            next = next.withoutKey(id);
        }
        for (Grant grant : change.removeGrants()) {
            next = next.without(grant);
        }
        for (AccessKey key : change.addKeys()) {
            next = next.with(key);
        }
        for (Grant grant : change.addGrants()) {
            next = next.with(grant);
        }
        return next;
    }

    private @Nullable AccessKey keyOf(String id) {
        KeptKey kept = Intact.get(keysById, id);
        return kept == null ? null : kept.intact();
    }

    private Stream<AccessKey> keys() {
        return keysById.values().stream().map(KeptKey::intact);
    }

    private Holdings heldBy(String grantee) {
        return Objects.requireNonNullElse(Intact.get(byGrantee, grantee), Holdings.NONE);
    }

    private Access with(AccessKey key) {
        AccessKey old = keyOf(key.id());
        if (old != null && !old.equals(key)) {
            throw ErrorCode.BAD_ACCESS.exception("expected a new secret; found that of key %s", key.id());
        }
        TreePMap<String, KeptKey> keys = keysById.plus(Intact.key(key.id()), new KeptKey(key, KeptKey.sumOf(key)));
        Limits.atMost("access keys", keys.size(), Limits.ACCESS_KEYS);
        return new Access(
                keys, byGrantee, grantCount, old == null ? charges.plus(Scope.ALL.text(), bytesOf(key)) : charges);
    }

    private Access withoutKey(String id) {
        AccessKey key = keyOf(id);
        if (key == null) {
            throw ErrorCode.BAD_ACCESS.exception("expected the id of an access key; found '%.16s'", id);
        }
        return new Access(keysById.minus(id), byGrantee, grantCount, charges.plus(Scope.ALL.text(), -bytesOf(key)));
    }

    private Access with(Grant grant) {
        Holdings held = heldBy(grant.to());
        if (held.contains(grant)) {
            return this;
        }
        Limits.atMost("grants", grantCount + 1L, Limits.GRANTS);
        return new Access(
                keysById,
                byGrantee.plus(Intact.key(grant.to()), held.with(grant)),
                grantCount + 1,
                charges.plus(namespaceOf(grant), bytesOf(grant)));
    }

    /** A misspelt name must not look like a revocation. */
    private Access without(Grant grant) {
        Holdings held = heldBy(grant.to());
        if (!held.contains(grant)) {
            throw ErrorCode.BAD_ACCESS.exception("expected a grant that exists; found no grant of %s", grant);
        }
        Holdings rest = held.without(grant);
        return new Access(
                keysById,
                rest.isEmpty() ? byGrantee.minus(grant.to()) : byGrantee.plus(Intact.key(grant.to()), rest),
                grantCount - 1,
                charges.plus(namespaceOf(grant), -bytesOf(grant)));
    }

    private static long bytesOf(AccessKey key) {
        return GRANT_BYTES + Shares.bytesOf(key.principal());
    }

    private static long bytesOf(Grant grant) {
        return GRANT_BYTES
                + Shares.bytesOf(grant.to())
                + Shares.bytesOf(grant.scope().text());
    }

    public long bytesOfGrantsOn(Scope scope) {
        return grants().filter(grant -> grant.scope().equals(scope))
                .mapToLong(Access::bytesOf)
                .sum();
    }

    public Stream<Grant> grants() {
        return byGrantee.entrySet().stream().flatMap(each -> each.getValue().grantsTo(Intact.key(each.getKey())));
    }

    public void write(FrameWriter out) throws IOException {
        out.items(
                keys().toList(),
                (item, key) -> item.text(key.sha256()).text(key.principal()).number(key.expiresAtS()));
        out.items(
                grants().toList(),
                (item, grant) -> item.text(grant.to())
                        .text(grant.privilege().name())
                        .text(grant.scope().text()));
    }

    public static Access read(FrameReader in) throws IOException {
        Access read = EMPTY;
        for (AccessKey key : in.items(item -> new AccessKey(item.text(), item.text(), item.number()))) {
            read = read.with(key);
        }
        for (Grant grant :
                in.items(item -> new Grant(item.text(), Privilege.valueOf(item.text()), new Scope(item.text())))) {
            read = read.with(grant);
        }
        return read;
    }
}
