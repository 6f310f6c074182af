package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.cli.FaultyBucket.Fault;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.location.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.io.FileIO;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

/** Gives the tests of a class a catalog, and a bucket that fails the requests that it is told to. */
@SuppressWarnings("NullAway.Init") // JUnit fills the fields.
abstract class OnAFaultyBucket extends OnOneNode {
    private static final String CLAIM_OF_LOSS =
            "(?i)found none|damaged|is not sound|missing|has faults|salvage|--discard|restore it|backup export|expired|gone back|\\blost\\b";

    static FaultyBucket bucket;

    @BeforeAll
    static void startBucket() throws IOException {
        bucket = new FaultyBucket();
        System.setProperty(
                StoreSettings.PROPERTY,
                Files.writeString(dir.resolve("stores.json"), bucket.settings()).toString());
        // The first request loads the client's classes, for which a new table's check may not wait on a busy machine.
        try (FileIO io = bucketAsItsOwner()) {
            assertThat(io.newInputFile("s3://lake/none").exists()).isFalse();
        }
    }

    @AfterAll
    static void stopBucket() {
        System.clearProperty(StoreSettings.PROPERTY);
        bucket.close();
    }

    static FileIO bucketAsItsOwner() {
        return CatalogUtil.loadFileIO("org.apache.iceberg.aws.s3.S3FileIO", bucketsSettings(), null);
    }

    static Map<String, String> bucketsSettings() {
        return StoreSettings.ofThisProcess().at(new Location("s3://lake/any"));
    }

    static String withoutVersion(Run run) {
        return (run.out() + run.err()).replaceAll("version \\d+", "");
    }

    static void requireNoClaimOfLoss(Run run, Fault fault, int request) {
        assertThat(run.out() + run.err())
                .as("after %s at request %s", fault, request)
                .contains("could not")
                .doesNotContainPattern(CLAIM_OF_LOSS)
                .doesNotContain("\tat ");
        assertThat(run.exitCode()).as(run.out()).isNotZero();
    }
}
