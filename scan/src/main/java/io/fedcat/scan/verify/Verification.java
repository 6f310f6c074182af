package io.fedcat.scan.verify;

import java.util.List;
import java.util.Map;

/**
 * What a scan of every row of a table found.
 *
 * @param rows how many were read from each source, in the table's order
 * @param findings the first few of each kind
 * @param affected for each kind that was found, how many rows all its findings concern, listed or not
 */
public record Verification(Map<String, Long> rows, List<Finding> findings, Map<Finding.Kind, Long> affected) {
    public boolean hasFaults() {
        return findings.stream().anyMatch(Finding::isFault);
    }
}
