package io.fedcat.harness.queries.rig;

import io.vertx.core.http.HttpServerRequest;

/** Counts of requests to S3, by how they are billed. */
public record S3Requests(long gets, long listings, long puts, long deletes) {
    public static final S3Requests NONE = new S3Requests(0, 0, 0, 0);

    private static final double DOLLARS_FOR_A_GET = 0.4e-6;
    private static final double DOLLARS_FOR_A_PUT_OR_LISTING = 5e-6;
    private static final double SECONDS_A_MONTH = 30 * 86_400;

    static S3Requests of(HttpServerRequest request) {
        return switch (request.method().name()) {
            case "GET", "HEAD" ->
                request.params().contains("list-type") ? new S3Requests(0, 1, 0, 0) : new S3Requests(1, 0, 0, 0);
            case "DELETE" -> new S3Requests(0, 0, 0, 1);
            default -> request.params().contains("delete") ? new S3Requests(0, 0, 0, 1) : new S3Requests(0, 0, 1, 0);
        };
    }

    public S3Requests plus(S3Requests other) {
        return new S3Requests(gets + other.gets, listings + other.listings, puts + other.puts, deletes + other.deletes);
    }

    public S3Requests minus(S3Requests other) {
        return new S3Requests(gets - other.gets, listings - other.listings, puts - other.puts, deletes - other.deletes);
    }

    public long all() {
        return gets + listings + puts + deletes;
    }

    /** What it costs to go on making these requests every so many seconds. Deletes are free. */
    public double dollarsAMonth(double seconds) {
        return (gets * DOLLARS_FOR_A_GET + (listings + puts) * DOLLARS_FOR_A_PUT_OR_LISTING)
                * SECONDS_A_MONTH
                / seconds;
    }
}
