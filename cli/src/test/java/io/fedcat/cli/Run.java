package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fedcat.cli.support.ExitCode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.stream.Stream;

/** One run of the command, as its user sees it. */
record Run(int exitCode, String out, String err) {
    /** Runs the words of {@code line}, followed by arguments that may hold spaces. */
    static Run of(String line, Object... more) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        String[] arguments = Stream.concat(
                        Arrays.stream(line.split(" ")), Arrays.stream(more).map(Object::toString))
                .filter(argument -> !argument.isEmpty())
                .toArray(String[]::new);
        int exitCode = Fedcat.run(new PrintWriter(out), new PrintWriter(err), arguments);
        return new Run(exitCode, out.toString(), err.toString());
    }

    /** The output of a run that must have succeeded, with the padding of its tables taken out. */
    String text() {
        assertThat(exitCode).as(err).isZero();
        return out.replaceAll(" +", " ");
    }

    /** The output of a run that must have succeeded. */
    JsonNode json() {
        assertThat(exitCode).as(err).isZero();
        return answer();
    }

    /** The JSON output, however the run ended. */
    JsonNode answer() {
        try {
            return new ObjectMapper().readTree(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Run assertFailed(ExitCode expected, String message) {
        assertThat(exitCode).as(err).isEqualTo(expected.number());
        assertThat(err).startsWith("fedcat: ").contains(message).doesNotContain("\tat ");
        return this;
    }
}
