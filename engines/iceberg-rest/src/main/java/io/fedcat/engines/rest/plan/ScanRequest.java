package io.fedcat.engines.rest.plan;

import io.fedcat.model.error.ErrorCode;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.rest.requests.PlanTableScanRequest;
import org.apache.iceberg.rest.requests.PlanTableScanRequestParser;
import org.jspecify.annotations.Nullable;

/**
 * What the front uses of a request to plan a scan.
 *
 * @param version its snapshot's id
 */
public record ScanRequest(long version, @Nullable Expression filter, boolean caseSensitive) {
    /** With the value "front", a caller has the front plan its scans. */
    public static final String HEADER = "fedcat-planning";

    public static ScanRequest parse(String json) {
        PlanTableScanRequest request;
        try {
            request = PlanTableScanRequestParser.fromJson(json);
        } catch (RuntimeException e) {
            // Jackson and each of Iceberg's parsers have exceptions of their own.
            throw ErrorCode.MALFORMED.exception(
                    "expected a scan that the front can plan; found this fault: %.300s. Leave the header %s out",
                    e.getMessage(), HEADER);
        }
        if (request.snapshotId() == null) {
            // Another cut than the loaded one may have other columns, and would give one query two.
            throw ErrorCode.MALFORMED.exception(
                    "expected a scan that names its one snapshot, as Spark 4.1's do; found none. Leave the header %s out",
                    HEADER);
        }
        return new ScanRequest(request.snapshotId(), request.filter(), request.caseSensitive());
    }
}
