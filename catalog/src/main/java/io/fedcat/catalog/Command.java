package io.fedcat.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.catalog.budget.Capacity;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.access.Identity;
import io.fedcat.model.codec.Digest;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.Submission;
import io.fedcat.model.table.CatalogId;

/** What the replicated log holds, one or many to an entry. Time is an input: replicas read it from here and from nowhere else. */
public sealed interface Command {
    /** The leader's reading of the catalog clock. */
    long stampMs();

    /**
     * Lets time pass. It is the only command that moves the horizon.
     *
     * @param appliedVersion a version that the leader had applied before it took the stamp
     * @param retentionMs how long the leader wants a served cut to stay readable. It can only raise what is in force.
     * @param segmentBytes the size at which the newest history is sealed as a segment, which then leaves the heap
     * @param candidateId becomes the catalog's id, unless it has one
     * @param capacity what a majority of the voters can hold, by which the requests that follow are judged
     * @param level the catalog is raised to it, unless it is there or higher already
     */
    record Tick(
            long stampMs,
            long appliedVersion,
            long retentionMs,
            long segmentBytes,
            CatalogId candidateId,
            Capacity capacity,
            FormatLevel level)
            implements Command {
        /** A tick that raises no level. */
        public Tick(
                long stampMs,
                long appliedVersion,
                long retentionMs,
                long segmentBytes,
                CatalogId candidateId,
                Capacity capacity) {
            this(stampMs, appliedVersion, retentionMs, segmentBytes, candidateId, capacity, FormatLevel.OLDEST);
        }

        /** A tick that seals no history, gives no id and sets no limit. */
        public Tick(long stampMs, long appliedVersion, long retentionMs) {
            this(stampMs, appliedVersion, retentionMs, Long.MAX_VALUE, CatalogId.NONE, Capacity.UNLIMITED);
        }

        public Tick raisingTo(FormatLevel wanted) {
            return new Tick(stampMs, appliedVersion, retentionMs, segmentBytes, candidateId, capacity, wanted);
        }
    }

    /**
     * A client's request.
     *
     * @param fingerprint a hash of the request, which tells a retry from a second use of the id
     * @param digest likewise between principals, so it is one that nobody can forge. It is 0 without security.
     */
    record Submit(long stampMs, RequestId id, int fingerprint, long digest, Request<?> request, Identity sender)
            implements Command {
        /** For a request that never had bytes. */
        public Submit(long stampMs, RequestId id, int fingerprint, Request<?> request, Identity sender) {
            this(
                    stampMs,
                    id,
                    fingerprint,
                    sender.isAnyone() ? 0 : Digest.of((id + " " + fingerprint).getBytes(UTF_8)),
                    request,
                    sender);
        }

        public static Submit of(long stampMs, Submission sent, Identity sender) {
            long digest = sender.isAnyone() ? 0 : Digest.of(sent.bytes());
            return new Submit(stampMs, sent.id(), sent.fingerprint(), digest, sent.request(), sender);
        }
    }

    /**
     * Stands in for a logged request that an operator has told the nodes to skip. The request is remembered as refused, so
     * that its client's retries learn the outcome and are not applied either.
     */
    record Skip(long stampMs, RequestId id, int fingerprint, Identity sender) implements Command {}
}
