package io.fedcat.harness.torture.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.torture.history.Promise;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Commit;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExcusesTest {
    @ParameterizedTest
    @CsvSource({"false, true, true", "false, false, false", "true, true, false"})
    void aNoticeMayBeDemandedOnlyForAReusedKeyOnSomebodyElsesCluster(
            boolean ownCluster, boolean reused, boolean excused) {
        Story story = new Story(ownCluster);
        if (reused) {
            story.commit(2, Story.addColumn(1));
            story.commit(3, new Alter(Story.TABLE, 2, List.of(new SchemaEdit.Drop("a"))));
        }
        story.refused(Commit.of("editor", Story.addColumn(reused ? 3 : 1)), ErrorCode.NOTICE_NEEDED);

        assertThat(story.broken().contains(Promise.NO_NEEDLESS_REFUSAL)).isEqualTo(!excused);
    }
}
