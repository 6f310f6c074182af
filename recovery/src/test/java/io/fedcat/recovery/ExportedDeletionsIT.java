package io.fedcat.recovery;

import static io.fedcat.workers.fixture.Shipments.ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.Exported;
import io.fedcat.workers.fixture.OnOwnCatalog;
import io.fedcat.workers.fixture.Steps;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator deletes what an export calls deleted, so a row store's word for that must be certain. */
class ExportedDeletionsIT extends OnOwnCatalog {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeletionThatWasNeverSavedIsOnlyInDoubt(boolean areLanesWrittenAgain) {
        shipments.ingest(ROWS, 10);
        backUp();
        shipments.correct(deletion(1));
        Steps dying = new Steps().once(Step.STAGED, event -> {
            throw new IllegalStateException("killed");
        });
        assertThatThrownBy(() -> shipments.correct(deletion(2), dying)).hasMessageContaining("killed");
        restoreAndCheck();
        if (areLanesWrittenAgain) {
            shipments.ingest(ROWS, 20);
        }

        Exported exported = export();

        assertThat(exported.rows("deleted")).extracting(row -> row.get("id")).containsExactly(1L);
        assertThat(exported.rows("other")).extracting(row -> row.get("id")).containsExactly(2L);
    }

    private static Correction deletion(long id) {
        return Correction.deletion(Map.of("id", id));
    }
}
