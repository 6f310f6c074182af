package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.history.Event.CutRead;
import io.fedcat.harness.torture.history.Promise;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Versions name the order of commits and reads outright. So they are linearizable exactly if that order agrees with
 * real time, and no search is needed.
 */
record OrderCheck(Evidence evidence, Findings findings) {
    void run() {
        evidence.versions().readings().forEach(this::checkAgainstEarlier);
        checkDeliveryOrder();
        evidence.clock().expectNeverBack(Promise.READS_ARE_FRESH, "catalog clock", findings);
        if (evidence.recording().setup().ownCluster()) {
            checkEveryVersionIsACommit();
            checkClockIsNotFast();
        }
    }

    private void checkAgainstEarlier(Rising.Reading reading) {
        evidence.versions().highestBefore(reading.sent()).ifPresent(earlier -> {
            Supplier<String> both = () -> "version %d in %s came after version %d in %s"
                    .formatted(reading.value(), reading.source(), earlier.value(), earlier.source());
            if (reading.source() instanceof Submission) {
                findings.expect(Promise.COMMITS_IN_ORDER, reading.value() > earlier.value(), both);
            } else if (reading.source() instanceof CutRead) {
                Promise promise =
                        earlier.source() instanceof Submission ? Promise.CUT_INCLUDES_SAVED : Promise.CUTS_IN_ORDER;
                findings.expect(promise, reading.value() >= earlier.value(), both);
            } else {
                findings.expect(Promise.READS_ARE_FRESH, reading.value() >= earlier.value(), both);
            }
        });
    }

    private void checkDeliveryOrder() {
        Map<String, CutRead> lastDelivered = new HashMap<>();
        evidence.recording()
                .freshCuts()
                .filter(cut -> cut.call().throughJavaClient())
                .forEach(cut -> {
                    CutRead last = lastDelivered.put(cut.call().client(), cut);
                    findings.expect(
                            Promise.CLIENT_IN_ORDER,
                            last == null || last.version() <= cut.version(),
                            () -> cut + " was delivered after " + last);
                });
    }

    private void checkEveryVersionIsACommit() {
        long newest = evidence.versions().least(Long.MAX_VALUE);
        LongStream.rangeClosed(1, newest)
                .takeWhile(evidence.replay()::covers)
                .forEach(version -> findings.expect(
                        Promise.ONE_VERSION_EACH,
                        evidence.ledger().commits().containsKey(version),
                        () -> "no saved commit has version %d. The next is %s"
                                .formatted(version, evidence.ledger().commits().higherEntry(version))));
    }

    /** The run began before its cluster did. */
    private void checkClockIsNotFast() {
        for (Rising.Reading reading : evidence.clock().readings()) {
            findings.expect(
                    Promise.CLAIM_LASTS,
                    reading.value() * 1000 <= reading.received(),
                    () -> "the catalog clock is ahead of real time in " + reading.source());
        }
    }
}
