package io.fedcat.model.request;

import io.fedcat.model.Limits;
import java.util.List;

/** The kinds of request, with where each is posted. The Raft log stores the ordinal, so new kinds go at the end. */
public enum RequestKind {
    COMMIT(Commit.class, "/v1/commits"),
    ACQUIRE_CLAIM(AcquireClaim.class, "/v1/claims"),
    RENEW_CLAIMS(RenewClaims.class, "/v1/claims/renew"),
    RELEASE_CLAIM(ReleaseClaim.class, "/v1/claims/release"),
    TAKE_PIN(TakePin.class, "/v1/pins"),
    RENEW_PIN(RenewPin.class, "/v1/pins/renew"),
    RELEASE_PIN(ReleasePin.class, "/v1/pins/release"),
    CHANGE_ACCESS(ChangeAccess.class, "/v1/access"),
    LIFT_QUARANTINE(LiftQuarantine.class, "/v1/restores/lift"),
    FORGET_DEPARTURE(ForgetDeparture.class, "/v1/departures/forget"),
    RECORD_BACKUP(RecordBackup.class, "/v1/backup/record"),
    RELEASE_BACKUP(ReleaseBackup.class, "/v1/backup/release");

    private static final List<RequestKind> ALL = List.of(values());

    private final Class<? extends Request<?>> type;
    private final String path;

    RequestKind(Class<? extends Request<?>> type, String path) {
        this.type = type;
        this.path = path;
    }

    public static RequestKind of(Request<?> request) {
        if (request instanceof Commit) {
            return COMMIT;
        }
        for (RequestKind kind : ALL) {
            if (kind.type.isInstance(request)) {
                return kind;
            }
        }
        throw new AssertionError("No kind is listed for " + request.getClass());
    }

    public Class<? extends Request<?>> type() {
        return type;
    }

    public String path() {
        return path;
    }

    public boolean isAboutPin() {
        return this == TAKE_PIN || this == RENEW_PIN || this == RELEASE_PIN;
    }

    /** The largest body that a request of this kind may have. */
    public int maxBytes() {
        return isAboutPin() ? Limits.PIN_REQUEST_BYTES : Limits.REQUEST_BYTES;
    }
}
