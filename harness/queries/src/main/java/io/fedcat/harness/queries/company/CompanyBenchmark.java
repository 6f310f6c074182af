package io.fedcat.harness.queries.company;

import io.fedcat.harness.queries.Benchmark;
import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.Testbed;
import io.fedcat.harness.queries.rig.Product;
import io.fedcat.model.error.ErrorCode;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Many tables at once, as a workload file describes them. */
@Command(
        name = "company",
        description = {
            "Run many live and idle tables on Kafka, S3 and PostgreSQL, and report their freshness and what they cost.",
            "workloads/COMPANY.md has the file's keys, and what each workload needs. Maven fetches the servers."
        },
        showDefaultValues = true)
public final class CompanyBenchmark extends Benchmark {
    @Parameters(
            paramLabel = "WORKLOAD.json",
            description = "Such as workloads/company.json.",
            showDefaultValue = CommandLine.Help.Visibility.NEVER)
    Path file = Path.of("");

    @Option(names = "--fedcat", paramLabel = "FILE", description = "The bin/fedcat of the build to measure.")
    Path launcher = Product.ownLauncher();

    @Option(
            names = "--minio",
            paramLabel = "FILE",
            description = "Serve S3 with this MinIO program. Otherwise Maven fetches S3Proxy, which is slower.")
    @Nullable
    Path minio;

    @Option(
            names = "--jvm-options",
            paramLabel = "TEXT",
            description = "For the pools, the front and the SQL server. NAME stands for each one's name.")
    String jvmOptions = "-Xmx2g";

    @Option(names = "--logs", paramLabel = "DIR", description = "Keep the services' logs there.")
    @Nullable
    Path logs;

    @Option(
            names = "--plant-wrong-answers",
            description = "Send the first table other amounts than planned, to see that the check catches them.")
    boolean plantsAnError;

    @Override
    protected Report run(Testbed testbed) throws IOException, InterruptedException {
        return new Run(testbed, this, read()).play();
    }

    private Workload read() {
        try {
            return Workload.parse(Files.readAllBytes(file));
        } catch (IOException | IllegalArgumentException e) {
            throw ErrorCode.MALFORMED.exception(
                    "%s is no workload of a company: %s", file, e instanceof FileSystemException ? e : e.getMessage());
        }
    }
}
