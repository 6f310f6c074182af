package io.fedcat.demo;

import java.util.List;

/**
 * What one run of the demo saw. Its JSON is the {@code --report} file.
 *
 * @param passed whether every failure was staged and survived, and no answer was wrong
 * @param problems why it did not pass
 * @param unansweredQueries those that got no cut in time, which is allowed while there is no leader
 */
public record DemoReport(
        boolean passed,
        List<String> problems,
        long seconds,
        long rows,
        long corrections,
        long queries,
        long wrongAnswers,
        long unansweredQueries,
        long handoffs,
        long moverCrashes,
        long staleCommitsRefused,
        long schemaChanges,
        long leaderKills) {}
