package io.fedcat.release;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.marcnuri.helm.Helm;
import com.marcnuri.helm.TemplateCommand;
import io.fabric8.kubernetes.api.model.ConfigMap;
import io.fabric8.kubernetes.api.model.PersistentVolumeClaim;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.api.model.Service;
import io.fabric8.kubernetes.api.model.apps.Deployment;
import io.fabric8.kubernetes.api.model.apps.StatefulSet;
import io.fabric8.kubernetes.api.model.policy.v1.PodDisruptionBudget;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.server.runtime.ConfigFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Renders the chart with Helm, and checks the result against Kubernetes's types and the rules of docs/operating.md. */
class ChartLongIT {
    private static final Path CHART = Path.of("chart");
    private static final Map<String, Class<?>> KINDS = Map.of(
            "ConfigMap", ConfigMap.class,
            "Deployment", Deployment.class,
            "PersistentVolumeClaim", PersistentVolumeClaim.class,
            "Pod", Pod.class,
            "PodDisruptionBudget", PodDisruptionBudget.class,
            "Service", Service.class,
            "StatefulSet", StatefulSet.class);

    /** Kubernetes's Java types collect unknown fields. This mapper refuses them, which finds a misspelt or misplaced one. */
    private static final ObjectMapper STRICT = new YAMLMapper()
            .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
            .setAnnotationIntrospector(new JacksonAnnotationIntrospector() {
                @Override
                public Boolean hasAnySetter(Annotated member) {
                    return false;
                }
            });

    @ParameterizedTest
    @ValueSource(
            strings = {
                "founding=true",
                "founding=false",
                "founding=true restore.claimName=old restore.arguments[0]=--keys",
                "backups.claimName=shared",
                "founding=true security.enabled=false voters.storage.className=fast",
                "security.enabled=false voters.count=5 voters.witnessHostPath=/dev/shm",
                "stores.secret=stores stores.serviceAccountName=lake stores.env[0].name=A stores.env[0].value=b"
            })
    void everyObjectIsOneThatKubernetesKnows(String values) throws IOException {
        for (JsonNode object : render(values)) {
            STRICT.treeToValue(
                    object, requireNonNull(KINDS.get(object.path("kind").asText()), object.toString()));
        }
    }

    @Test
    void noPodBothFoundsAndServes() throws IOException {
        assertThat(commandsIn(render("founding=true"))).containsExactly("cluster", "cluster", "cluster");
        assertThat(commandsIn(render("founding=false")))
                .containsExactlyInAnyOrder("server", "server", "workers", "sql-server", "iceberg-rest");
        assertThat(namesOf(render("founding=true"), "PersistentVolumeClaim"))
                .as("the names that the StatefulSet derives from its template and its own name")
                .containsExactly("data-fedcat-voter-0", "data-fedcat-voter-1", "data-fedcat-voter-2");

        Files.writeString(Path.of("target/founding.yaml"), text("founding=true"));
        Files.writeString(Path.of("target/serving.yaml"), text("founding=false"));
    }

    @Test
    void aVoterReadsItsFileAndKeepsItsWitnessInMemory(@TempDir Path dir) throws IOException {
        List<JsonNode> objects = render("security.settings.connections=9");
        String file = find(objects, "ConfigMap", "fedcat-voter")
                .at("/data/fedcat-voter-1.yaml")
                .asText();
        NodeConfig config = ConfigFile.read(Files.writeString(dir.resolve("node.yaml"), file));

        assertThat(config.member())
                .isEqualTo(Member.parse("fedcat-voter-1@fedcat-voter-1.fedcat-voter.data.svc.cluster.local:7400:7500"));
        assertThat(config.peers()).map(Member::name).containsExactly("fedcat-voter-0", "fedcat-voter-2");
        assertThat(config.snapshotEvery()).isEqualTo(5_000_000);
        assertThat(config.unsecured()).isFalse();

        JsonNode pod = find(objects, "StatefulSet", "fedcat-voter").at("/spec/template/spec");
        String volume = with(pod.at("/containers/0/volumeMounts"), "mountPath", String.valueOf(config.witnessDir()))
                .path("name")
                .asText();
        assertThat(with(pod.path("volumes"), "name", volume)
                        .at("/emptyDir/medium")
                        .asText())
                .isEqualTo("Memory");
    }

    @Test
    void votersBackUpToAnotherVolumeThanTheirData() throws IOException {
        List<JsonNode> objects = render("");
        JsonNode voters = find(objects, "StatefulSet", "fedcat-voter").path("spec");

        assertThat(with(
                                voters.at("/template/spec/containers/0/volumeMounts"),
                                "mountPath",
                                String.valueOf(backupDirIn(objects)))
                        .path("name")
                        .asText())
                .isEqualTo("backups");
        assertThat(voters.path("volumeClaimTemplates").findValuesAsText("name")).containsExactly("data", "backups");

        JsonNode sharing = find(render("backups.claimName=shared"), "StatefulSet", "fedcat-voter")
                .path("spec");
        assertThat(sharing.path("volumeClaimTemplates").findValuesAsText("name"))
                .containsExactly("data");
        assertThat(sharing.findValuesAsText("claimName")).containsExactly("shared");
        assertThat(backupDirIn(render("backups=null"))).isNull();
    }

    @Test
    void oneFounderRestores() throws IOException {
        List<JsonNode> objects = render("founding=true restore.claimName=old");

        assertThat(commandsIn(objects)).containsExactly("backup", "cluster", "cluster");
        assertThat(find(objects, "Pod", "fedcat-founder-0").findValuesAsText("claimName"))
                .contains("old");
    }

    private static @Nullable String backupDirIn(List<JsonNode> objects) {
        String file = find(objects, "ConfigMap", "fedcat-voter")
                .at("/data/fedcat-voter-1.yaml")
                .asText();
        return ConfigFile.parse(file.getBytes(StandardCharsets.UTF_8)).backupDir();
    }

    @Test
    void onlyNodesGetTheNodesKeys() throws IOException {
        for (String name : List.of("fedcat-workers", "fedcat-sql", "fedcat-iceberg")) {
            assertThat(find(render(""), "Deployment", name).findValues("secret"))
                    .filteredOn(secret -> secret.path("secretName").asText().equals("fedcat-nodes"))
                    .map(secret -> secret.findValuesAsText("key"))
                    .containsExactly(List.of("ca.pem"));
        }
    }

    @Test
    void addingReadReplicasRestartsNoVoter() throws IOException {
        assertThat(find(render("replicas.count=4"), "StatefulSet", "fedcat-voter"))
                .isEqualTo(find(render(""), "StatefulSet", "fedcat-voter"))
                .isNotEqualTo(find(render("nodeSettings.zone=east"), "StatefulSet", "fedcat-voter"));
    }

    @Test
    void aMissingValueIsNamed() {
        assertThatThrownBy(() -> render("cluster=")).hasMessageContaining("the cluster's id");
        assertThatThrownBy(() -> render("stores.locations=null")).hasMessageContaining("stores.locations");
    }

    @Test
    void theChartNamesThisRelease() throws IOException {
        assertThat(STRICT.readTree(CHART.resolve("Chart.yaml").toFile())
                        .path("appVersion")
                        .asText())
                .isEqualTo(ConfigFile.class.getPackage().getImplementationVersion());
    }

    /** @param values more values than the drill's, as for --set, between spaces */
    private static String text(String values) {
        TemplateCommand template = new Helm(CHART)
                .template()
                .withName("fedcat")
                .withNamespace("data")
                .withKubeVersion("1.33.0")
                .withValuesFile(Path.of("drill-values.yaml"));
        Stream.of(values.split(" ", -1))
                .filter(value -> !value.isEmpty())
                .map(value -> value.split("=", -1))
                .forEach(value -> template.set(value[0], value[1]));
        return template.call();
    }

    private static List<JsonNode> render(String values) throws IOException {
        List<JsonNode> objects = STRICT.readerFor(JsonNode.class)
                .<JsonNode>readValues(text(values))
                .readAll();
        return objects.stream().filter(JsonNode::isObject).toList();
    }

    private static List<String> commandsIn(List<JsonNode> objects) {
        return objects.stream()
                .flatMap(object -> object.findValues("args").stream())
                .map(arguments -> arguments.path(0).asText())
                .toList();
    }

    private static List<String> namesOf(List<JsonNode> objects, String kind) {
        return objects.stream()
                .filter(object -> object.path("kind").asText().equals(kind))
                .map(object -> object.at("/metadata/name").asText())
                .toList();
    }

    private static JsonNode find(List<JsonNode> objects, String kind, String name) {
        return objects.stream()
                .filter(object -> object.path("kind").asText().equals(kind)
                        && object.at("/metadata/name").asText().equals(name))
                .findAny()
                .orElseThrow();
    }

    private static JsonNode with(JsonNode list, String field, String value) {
        return list.valueStream()
                .filter(item -> item.path(field).asText().equals(value))
                .findAny()
                .orElseThrow();
    }
}
