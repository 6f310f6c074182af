package io.fedcat.workers;

import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.ingest.Ingester;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No row is confirmed that a reader may not take. */
class LongRowsIT extends OnOneTable {
    private final String half = "x".repeat(10_000_000);

    @BeforeEach
    void addColumn() {
        shipments.alter(new SchemaEdit.Add("remark", ColumnType.parse("string")));
    }

    @ParameterizedTest
    @ValueSource(strings = {LOG, ROWS})
    void anIngestRefusesValuesThatAreTooLongTogether(String source) {
        Ingester ingester = new Ingester(shipments.context("ingest"), source);

        assertThatThrownBy(() -> ingester.write(List.of(Map.of("id", 1, "status", half, "remark", half + "x"))))
                .isInstanceOf(CatalogException.class)
                .hasMessageContaining("20000000");
        assertThat(shipments.positionsIn(source)).isZero();
    }

    @Test
    void correctionsCannotMakeARowTooLongStepByStep() {
        shipments.ingest(ROWS, 1);
        shipments.correct(Shipments.setStatus(0, half));

        assertThatThrownBy(() -> shipments.correct(setRemark(half + "x")))
                .isInstanceOf(CatalogException.class)
                .hasMessageContaining("20000000");
        assertThat(shipments.correct(setRemark(half))).isTrue();
    }

    private static Correction setRemark(String remark) {
        return Correction.update(Map.of("id", 0L), Map.of("remark", remark));
    }
}
