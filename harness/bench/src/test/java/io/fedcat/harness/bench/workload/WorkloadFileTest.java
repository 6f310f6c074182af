package io.fedcat.harness.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.error.CatalogException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadFileTest {
    @Test
    void aGroupsKeysReplaceTheTopLevelOnesWhichReplaceTheDefaults() {
        Workload workload = parse("""
                {"movers": {"every_s": 5, "copy_ms": 7}, "readers": {"clients": 2e4, "hold": {"fraction": 0.5}},
                 "tables": [{"count": 3, "movers": {"copy_ms": 9}}, {}]}""");

        assertThat(workload.tables().get(0).movers()).isEqualTo(new Group.Movers(64, 5, false, 9, 0, 0, 20, 10));
        assertThat(workload.tables().get(1).movers().copyMs()).isEqualTo(7);
        assertThat(workload.tables().get(1).partitions()).isEqualTo(256);
        assertThat(workload.readers().clients()).isEqualTo(20_000);
        assertThat(workload.readers().hold()).isEqualTo(new Readers.Hold(0.5, 60));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'nmae': 'x'}",
                "{'readers': {'slow': {'client': 1}}}",
                "{'tables': [{'movers': {'every': 1}}]}",
                "{'tables': []}",
                "{'tables': [{'count': 950000}, {'count': 50001}]}",
                "{'tables': [{'count': 2, 'namespaces': 3}]}",
                "{'tables': [{'partitions': 16385}]}",
                "{'tables': [{'columns': 2.5}]}",
                "{'movers': {'every_s': 0}, 'tables': [{'movers': {'every_s': 1}}]}",
                "{'readers': {'cold_fraction': 1.1}}",
                "{'readers': {'burst': {'every_s': 1, 'for_ms': 1000}}}",
                "{'readers': {'hold': {'for_s': 601}}}",
                "{'warmup_s': -1}",
                "{'skew': null}",
                "{'schema_changes': {'ops': ['widen']}}",
                "{'schema_changes': {'unique_fields': true}}",
                "{'faults': [{'at_s': 1, 'do': 'kill', 'target': 'leader'}]}",
                "{'faults': [{'at_s': 1, 'do': 'wipe', 'target': 'majority', 'for_s': 1}]}"
            })
    void rejectsUnknownKeysAndValuesOutOfRange(String file) {
        assertThatThrownBy(() -> parse(file.replace('\'', '"'))).isInstanceOf(CatalogException.class);
    }

    @Test
    void readsEveryPublishedWorkload() throws IOException {
        try (Stream<Path> files = Files.walk(Path.of("../../workloads"))) {
            // A company's workloads have a format and a test of their own.
            List<Path> published = files.filter(file -> file.toString().endsWith(".json"))
                    .filter(file -> !file.getFileName().toString().startsWith("company"))
                    .toList();
            assertThat(published).isNotEmpty();
            for (Path file : published) {
                assertThat(file).hasFileName(parse(Files.readString(file)).name() + ".json");
            }
        }
    }

    private static Workload parse(String file) {
        return WorkloadFile.parse(file.getBytes(UTF_8));
    }
}
