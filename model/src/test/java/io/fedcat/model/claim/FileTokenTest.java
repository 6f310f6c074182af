package io.fedcat.model.claim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FileTokenTest {
    @Test
    void theTokenIsReadFromTheStartOfTheLastSegment() {
        assertThat(FileToken.of("t7-")).hasValue(7);
        assertThat(FileToken.of("t1-old/t120-a-b.avro")).hasValue(120);
        assertThat(FileToken.of("data/t999999999999999999-x")).hasValue(999_999_999_999_999_999L);
    }

    @Test
    void namesThatOnlyResembleOursCarryNoToken() {
        List<String> foreign = List.of(
                "",
                "t",
                "-",
                "t-",
                "t7",
                "t0-",
                "t07-",
                "t+7-",
                "t7a-",
                "x7-",
                "at7-",
                "t7-/",
                "t7-/x",
                "t\u0667-",
                "t1000000000000000000-");

        assertThat(foreign).allMatch(path -> FileToken.of(path).isEmpty() && !FileToken.carries(path, 0));
    }
}
