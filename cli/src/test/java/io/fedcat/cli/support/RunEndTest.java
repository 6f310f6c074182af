package io.fedcat.cli.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.local.Jvm;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RunEndTest {
    private static final int CODE = 7;

    /** A command whose last step goes on until a signal has come. */
    static final class LastStep {
        private LastStep() {}

        public static void main(String[] arguments) throws InterruptedException {
            CountDownLatch signal = new CountDownLatch(1);
            Runtime.getRuntime().addShutdownHook(new Thread(signal::countDown));
            RunStart.isThatOfTheProcess();
            System.out.println(RunEnd.outlastSignals());
            signal.await();
            RunEnd.exit(CODE);
        }
    }

    @Test
    @Timeout(120)
    void aSignalDuringTheLastStepLeavesTheExitCode() throws IOException, InterruptedException {
        Process command = new ProcessBuilder(Jvm.command(List.of(), LastStep.class)).start();
        try {
            assertThat(command.inputReader().lines().anyMatch("true"::equals)).isTrue();
            command.destroy();
            assertThat(command.waitFor()).isEqualTo(CODE);
        } finally {
            command.destroyForcibly();
        }
    }
}
