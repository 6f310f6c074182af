package io.fedcat.harness.bench;

import io.fedcat.harness.bench.generator.Affinity;
import io.fedcat.harness.bench.generator.GeneratorProcess;
import io.fedcat.harness.bench.generator.Seats;
import io.fedcat.harness.bench.schedule.Share;
import io.fedcat.model.error.ErrorCode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code fedcat bench-generator}. */
@Command(
        name = "bench-generator",
        description = "Makes a share of the load of a 'fedcat bench --listen' on another machine.")
public final class GeneratorCommand implements Callable<Integer> {
    @Parameters(paramLabel = "HOST:PORT", description = "Where that run listens.")
    String coordinator = "";

    @Option(names = "--cores", paramLabel = "N", description = "How many cores to size its threads for. Default: all.")
    int cores = Runtime.getRuntime().availableProcessors();

    @Option(names = "--heap-gib", paramLabel = "N", description = "Its heap. Default: 60%% of the machine's memory.")
    @Nullable
    Integer heapGib;

    @Override
    public Integer call() throws IOException, InterruptedException {
        long heap = heapGib == null ? GeneratorProcess.mostBytes() : (long) heapGib << 30;
        // With fewer cores than it may use, other processes may want the rest, and there is no telling which.
        Optional<List<Integer>> own = Affinity.allowed().filter(allowed -> allowed.size() == cores);
        Seats seats =
                Seats.of(own.orElse(IntStream.range(0, cores).boxed().toList()), own.isPresent(), new Share(0, 1), 1);
        return GeneratorProcess.launch(seats, heap, addressOf(coordinator), Map.of())
                .waitFor();
    }

    static InetSocketAddress addressOf(String text) {
        Matcher parts = Pattern.compile("(.+):(\\d{1,5})").matcher(text);
        if (!parts.matches()) {
            throw ErrorCode.MALFORMED.exception("expected HOST:PORT; found '%s'", text);
        }
        return new InetSocketAddress(parts.group(1), Integer.parseInt(parts.group(2)));
    }
}
