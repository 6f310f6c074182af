package io.fedcat.model.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.CommitCodec;
import io.fedcat.model.request.ReleasePin;
import java.lang.management.ManagementFactory;
import java.nio.charset.Charset;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Input that nodes could read differently from each other, or only at a cost far beyond its size. */
class HostileInputTest {
    @ParameterizedTest
    @ValueSource(strings = {"UTF-16", "UTF-16LE", "UTF-16BE", "UTF-32"})
    void jsonInAnotherEncodingIsMalformed(String encoding) {
        byte[] json = "{\"name\":\"p\"}".getBytes(Charset.forName(encoding));

        assertThatThrownBy(() -> Json.read(json, ReleasePin.class)).hasMessageStartingWith("malformed");
    }

    /** An overlong slash, a pair of encoded surrogates, and a lone continuation byte. */
    @ParameterizedTest
    @ValueSource(strings = {"\300\257", "\355\240\275\355\270\200", "\200"})
    void invalidUtf8IsMalformedInJsonAndInBinary(String bytes) {
        byte[] json = ("{\"name\":\"" + bytes + "\"}").getBytes(ISO_8859_1);
        ByteReader binary = new ByteReader(
                new ByteWriter().bytes(bytes.getBytes(ISO_8859_1)).toArray());

        assertThatThrownBy(() -> Json.read(json, ReleasePin.class)).hasMessageContaining("expected text in UTF-8");
        assertThatThrownBy(() -> CommitCodec.read(binary)).hasMessageContaining("expected text in UTF-8");
    }

    @Test
    void validUtf8IsReadWithOrWithoutAByteOrderMark() {
        String name = "é😀\uFFFD";
        for (String mark : List.of("", "\uFEFF")) {
            assertThat(Json.read((mark + "{\"name\":\"" + name + "\"}").getBytes(UTF_8), ReleasePin.class))
                    .isEqualTo(new ReleasePin(name));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "é", "a b"})
    void aMappingKeyMustBeAColumnName(String key) {
        assertThatThrownBy(() -> sourceMapping(Stream.of(key))).hasMessageContaining("expected a column name");
    }

    /** These names have one hash in Jackson's table of names, whatever its seed. */
    @Test
    void namesThatCollideAreReadLikeAnyOthers() {
        Stream<String> names = permutations(List.of("aaaa", "bbbb", "cccc", "dddd", "eeee", "ffff", "gggg"))
                .map(blocks -> "twelve_bytes" + blocks);

        assertThat(sourceMapping(names).mapping()).hasSize(5040);
    }

    @Test
    void checkingALocationTakesTimeInProportionToItsLength() {
        String hostile = "?" + "token".repeat(200);
        String harmless = "?" + "other".repeat(200);
        cpuNanosToCheck(harmless);

        assertThat(cpuNanosToCheck(hostile)).isLessThan(10 * cpuNanosToCheck(harmless));
    }

    @Test
    void aSetOfLanesHasNoMoreRunsThanASourceHasLanes() {
        assertThatThrownBy(() -> LaneSet.parse("0,".repeat(100_000) + "0")).hasMessageStartingWith("too_large");
    }

    @Test
    void aMessageThatCutsACharacterInHalfSurvivesBeingStored() {
        CatalogException refusal = ErrorCode.UNKNOWN_PIN.exception("found '%.1s'", "😀");
        String message = refusal.problem().message();

        assertThat(new ByteReader(new ByteWriter().text(message).toArray()).text())
                .isEqualTo(message);
    }

    private static SourceSpec sourceMapping(Stream<String> columns) {
        String json = columns.map(column -> "\"" + column + "\":\"1\"")
                .collect(Collectors.joining(
                        ",", "{\"name\":\"f\",\"kind\":\"files\",\"location\":\"/f\",\"mapping\":{", "}}"));
        return Json.read(json.getBytes(UTF_8), SourceSpec.class);
    }

    private static Stream<String> permutations(List<String> blocks) {
        return blocks.isEmpty()
                ? Stream.of("")
                : blocks.stream()
                        .flatMap(first -> permutations(blocks.stream()
                                        .filter(block -> !block.equals(first))
                                        .toList())
                                .map(rest -> first + rest));
    }

    private static long cpuNanosToCheck(String location) {
        long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int i = 0; i < 2000; i++) {
            SourceSpec.files("files", location);
        }
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
    }
}
