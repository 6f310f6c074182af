package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.cli.support.ExitCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PurgeCommandIT extends OnALog {
    @Test
    void itHasAnExitCodeForRowsThatALogStillHas() {
        create(dir.resolve(name).toString(), "lanes: 1");
        ingest("log", 0, 3).text();
        run("sql", "DELETE FROM %s WHERE id = 1".formatted(table)).text();
        move().text();
        // It shares the segment with the deleted row.
        ingest("log", 3, 4).text();

        Run left = run("purge @ --wait").assertFailed(ExitCode.OUT_OF_REACH, "out of reach");
        assertThat(left.out()).contains("still in the log");

        move().text();
        awaitHorizon();
        assertThat(run("purge @ --wait").text()).contains("Erased 1 dead row");
    }
}
