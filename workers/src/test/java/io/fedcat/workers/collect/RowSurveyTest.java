package io.fedcat.workers.collect;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Revision;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.contract.RowStoreContract;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A lane of four revisions of ten rows each, of which a round counts one besides those whose records may go. */
class RowSurveyTest {
    private final Path dir;
    private final Stores stores = new Stores(new StoreSettings(Map.of()));
    private final RowSurvey survey = new RowSurvey(stores, 1);
    private final Fixture events;
    private final RowStore store;

    RowSurveyTest(@TempDir Path dir) {
        this.dir = dir;
        this.events = Fixture.of(SourceKind.ROWS, dir.toString());
        this.store = stores.rows(events.table(), events.source());
        for (long base = 0; base < 4; base++) {
            store.stage(
                    new Revision(
                            base + 1,
                            0,
                            10 * base,
                            base,
                            RowStoreContract.rows(10 * base, 10 * base + 10, ""),
                            List.of()),
                    events.all());
        }
    }

    @AfterEach
    void close() {
        stores.close();
    }

    @Test
    void aRowIsCountedWhenItsRecordMayGo() throws IOException, SQLException {
        remove(15);
        round(survey, 1);

        assertThatThrownBy(() -> round(survey, 2)).hasMessageContaining("is damaged");
    }

    @Test
    void andAgainWhileTheLogKeepsItAlthoughTheRowStoreWasCollected() throws IOException, SQLException {
        round(survey, 2);
        store.collect(horizon(2));
        remove(15);

        assertThatThrownBy(() -> round(survey, 3)).hasMessageContaining("is damaged");
    }

    @Test
    void butLaterOnlyInItsTurn() throws IOException, SQLException {
        round(survey, 2);
        survey.noteLogsCollected();
        store.collect(horizon(2));
        remove(15);

        assertThatCode(() -> round(survey, 3)).doesNotThrowAnyException();

        assertThatThrownBy(() -> {
                    for (int rounds = 0; rounds < 40; rounds++) {
                        round(survey, 3);
                    }
                })
                .hasMessageContaining("is damaged");
    }

    @Test
    void aNewCollectorDoesNotKnowHowFarTheLogWasTrimmed() throws IOException, SQLException {
        round(survey, 2);
        store.collect(horizon(2));
        remove(15);

        assertThatThrownBy(() -> round(new RowSurvey(stores, 1), 3)).hasMessageContaining("is damaged");
    }

    @Test
    void rowsAreCountedAgainBeforeATrimThatWasWithheld() throws IOException, SQLException {
        round(survey, 2);
        survey.noteLogsCollected();
        remove(15);

        assertThatThrownBy(() -> survey.requireAllAgain(table(), horizon(3))).hasMessageContaining("is damaged");
    }

    private void round(RowSurvey by, long horizon) {
        by.require(table(), table().source(Fixture.SOURCE), horizon(horizon));
    }

    private Table table() {
        Source shown = events.source().with(new LaneBounds(LaneVector.of(0), LaneVector.of(40), LaneVector.of(4)));
        Source log = new Source("log", SourceKind.LOG, dir.resolve("log").toString(), 0, List.of(), LaneBounds.NONE);
        return events.table().with(events.table().changedAt(), events.table().schema(), List.of(shown, log));
    }

    private Retention horizon(long revision) {
        return events.retaining(LaneVector.of(0), LaneVector.of(revision));
    }

    private void remove(long position) throws IOException, SQLException {
        try (Stream<Path> files = Files.walk(dir)) {
            Path file = files.filter(each -> each.toString().endsWith(".db"))
                    .findFirst()
                    .orElseThrow();
            try (Connection lane = DriverManager.getConnection("jdbc:sqlite:" + file);
                    Statement sql = lane.createStatement()) {
                sql.execute("DELETE FROM versions WHERE fedcat_position = " + position);
            }
        }
    }
}
