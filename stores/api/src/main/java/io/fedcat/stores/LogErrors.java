package io.fedcat.stores;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.stores.location.Tenancy;
import org.jspecify.annotations.Nullable;

/** The errors of a log that no longer holds what a table published from it. Each says how to go on. */
public record LogErrors(Tenancy tenancy) {
    /** @param found the identity of the log that is at the location now, or null if there is none */
    public void requireIdentity(@Nullable String found) {
        String expected = tenancy.identity();
        if (expected != null && !expected.equals(found)) {
            throw new MissingDataException(
                    ("expected the log %s at '%s'; found %s, so it was deleted or the location is wrong. Mend a wrong"
                                    + " location with 'fedcat table relocate'. Otherwise %s, and attach the new log under another name")
                            .formatted(
                                    expected,
                                    tenancy.location(),
                                    found == null ? "none" : "another, " + found,
                                    discard()));
        }
    }

    /** @param found says what is in the lane instead */
    public MissingDataException truncated(int lane, long end, String found) {
        return new MissingDataException(
                ("expected lane %d of '%s' to hold the records that were published, up to position %d; found %s, so the log was"
                                + " truncated. fedcat cannot tell where its new records begin: at or before any position named"
                                + " here. To go on with the records that it has now, %s and prints each lane's start. Attach"
                                + " the log again from those starts, and name the truncated lanes in --allow-overlap=LANES."
                                + " If a lane's new records begin below its start, attach it from there, under a new name")
                        .formatted(lane, tenancy.location(), end, found, discard()));
    }

    public MissingDataException deleted(int lane, long needed, long first) {
        // A discard would bring no moved row back, and would drop the records that are left.
        String wayOn = tenancy.restoredAt() > 0
                ? "they had moved after the backup that was restored, or somebody else deleted them: run 'fedcat salvage %s'"
                        .formatted(tenancy.table())
                : "the log's own retention or somebody else deleted them: %s, and attach it with a later start"
                        .formatted(discard());
        return new MissingDataException(
                ("expected lane %d of '%s' to have its records from %d on; found that those below %d were deleted. If the"
                                + " cut outlived its pin, take a new one. Otherwise %s")
                        .formatted(lane, tenancy.location(), needed, first, wayOn));
    }

    public MissingDataException unmarked(int lane) {
        return new MissingDataException(
                ("expected lane %d of '%s' to have a revision, which tells the records that were published from others in their"
                                + " place; found none. If the log is still the one that they were written to, record it with:"
                                + " fedcat publisher %s --source %s --once")
                        .formatted(lane, tenancy.location(), tenancy.table(), tenancy.source()));
    }

    private String discard() {
        return "run 'fedcat table detach %s %s --discard', which drops the rows that have not moved"
                .formatted(tenancy.table(), tenancy.source());
    }
}
