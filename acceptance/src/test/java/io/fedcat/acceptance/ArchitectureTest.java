package io.fedcat.acceptance;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.conditions.ArchConditions.be;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Objects.requireNonNull;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaCall;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.properties.HasName;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The arrows between the modules, as ARCHITECTURE.md draws them. */
class ArchitectureTest {
    /** What each module may use besides itself. */
    private static final Map<String, List<String>> ARROWS = new TreeMap<>(Map.ofEntries(
            Map.entry("model", List.of()),
            Map.entry("catalog", List.of("model")),
            Map.entry("server", List.of("model", "catalog")),
            Map.entry("client", List.of("model")),
            Map.entry("local", List.of("model", "catalog", "client", "server")),
            Map.entry("stores", List.of("model")),
            Map.entry("workers", List.of("model", "client", "stores", "engines")),
            Map.entry("engines", List.of("model", "client", "stores", "statements", "workers")),
            Map.entry("statements", List.of("model", "client", "stores", "workers", "engines")),
            Map.entry("demo", List.of("model", "client", "local", "workers", "engines", "stores")),
            Map.entry("harness", List.of("model", "client", "local", "workers", "engines", "statements", "stores")),
            Map.entry(
                    "cli",
                    List.of(
                            "model",
                            "catalog",
                            "server",
                            "client",
                            "local",
                            "stores",
                            "workers",
                            "engines",
                            "statements",
                            "demo")),
            Map.entry("lab", List.of("cli", "harness"))));

    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.fedcat");

    static Set<String> modules() {
        return ARROWS.keySet();
    }

    @ParameterizedTest
    @MethodSource("modules")
    void aModuleUsesOnlyThoseThatItsArrowsPointTo(String module) {
        Stream<String> allowed = Stream.concat(Stream.of(module), requireNonNull(ARROWS.get(module)).stream());
        noClasses()
                .that(inModules(Stream.of(module)))
                .should()
                .dependOnClassesThat(resideInAnyPackage("io.fedcat..").and(not(inModules(allowed))))
                .check(CLASSES);
    }

    @Test
    void everyClassIsInAModuleThatHasArrows() {
        classes().should(be(inModules(modules().stream()))).check(CLASSES);
    }

    @Test
    void amongTheEnginesOnlyTheSqlServerChangesRows() {
        noClasses()
                .that(inModules(Stream.of("engines")).and(not(inModules(Stream.of("engines.flight")))))
                .should()
                .dependOnClassesThat(inModules(Stream.of("statements", "workers")))
                .check(CLASSES);
    }

    /** They look for rows with a scan of the table, as a few classes do for an unfinished ingest's, and for attached ones. */
    @Test
    void amongTheWorkersOnlyRecoveryCorrectionsKeysFollowersAndPurgesUseAnEngine() {
        noClasses()
                .that(inModules(Stream.of("workers"))
                        .and(not(inModules(Stream.of(
                                "workers.recovery",
                                "workers.correct",
                                "workers.keyed",
                                "workers.follow",
                                "workers.purge")))))
                .and()
                .haveNameNotMatching(".*[.]ingest[.](WrittenRows|Batch|Ingester|ResumableIngest)")
                .and()
                .haveNameNotMatching(".*[.](load[.]Staging|inspect[.]OverlapWatch)")
                .should()
                .dependOnClassesThat(inModules(Stream.of("engines")))
                .check(CLASSES);
    }

    @ParameterizedTest
    @ValueSource(strings = {"model", "catalog", "server", "client"})
    void noPackageUsesOneThatUsesIt(String module) {
        slices().matching("io.fedcat.(**)").should().beFreeOfCycles().check(CLASSES.that(inModules(Stream.of(module))));
    }

    /** Replicas that apply the same log must reach the same state, so the list says what is allowed. */
    @Test
    void theCatalogUsesNoFilesSocketsThreadsClockOrRandomness() {
        DescribedPredicate<JavaClass> harmless = resideInAnyPackage(
                        "io.fedcat..",
                        "org.pcollections",
                        "org.jspecify.annotations",
                        "java.lang",
                        "java.lang.invoke",
                        "java.lang.runtime",
                        "java.nio",
                        "java.nio.charset",
                        "java.util",
                        "java.util.function",
                        "java.util.regex",
                        "java.util.stream")
                // Snapshots go to and from streams that the server opens.
                .or(belongToAnyOf(
                        InputStream.class,
                        OutputStream.class,
                        DataInputStream.class,
                        DataOutputStream.class,
                        IOException.class,
                        EOFException.class,
                        CRC32C.class,
                        SecureRandom.class, // Only for one class, as the next test says.
                        Duration.class));
        DescribedPredicate<HasName> exceptions = nameMatching(
                "java\\.lang\\.(Thread.*|Process.*|Runtime)|java\\.util\\.(.*Random|UUID|Date|.*Calendar|Timer.*)");
        DescribedPredicate<JavaCall<?>> impure = DescribedPredicate.describe(
                "read a clock or the environment, draw at random or fork",
                call -> call.getName()
                        .matches(
                                "nanoTime|currentTimeMillis|getenv|getProperty|identityHashCode|random|shuffle|parallel.*"));

        noClasses()
                .that(inModules(Stream.of("catalog")))
                .should()
                .dependOnClassesThat(not(harmless).or(exceptions))
                .orShould()
                .callCodeUnitWhere(impure)
                .check(CLASSES);
    }

    /** The seed of that hash index keeps clients from choosing keys that collide. It changes no answer and no snapshot. */
    @Test
    void onlyTheIndexOfAPackedMapDrawsASecret() {
        noClasses()
                .that(inModules(Stream.of("catalog")))
                .and()
                .doNotHaveFullyQualifiedName("io.fedcat.catalog.collections.PackedMap$Index")
                .should()
                .dependOnClassesThat()
                .belongToAnyOf(SecureRandom.class)
                .check(CLASSES);
    }

    /** Once the process has ended, that call waits for any stranger that has been given its id. */
    @Test
    void nobodyWaitsForAChildProcessByItsId() {
        noClasses().should().callMethod(Process.class, "onExit").check(CLASSES);
    }

    private static DescribedPredicate<JavaClass> inModules(Stream<String> modules) {
        return resideInAnyPackage(
                modules.map(module -> "io.fedcat." + module + "..").toArray(String[]::new));
    }
}
