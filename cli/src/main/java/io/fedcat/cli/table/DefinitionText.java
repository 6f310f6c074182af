package io.fedcat.cli.table;

import io.fedcat.model.codec.Json;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.Yaml;

/** A definition as YAML. */
final class DefinitionText {
    private DefinitionText() {}

    static String of(TableDefinition definition) {
        DumperOptions style = new DumperOptions();
        style.setDefaultFlowStyle(DumperOptions.FlowStyle.AUTO);
        style.setSplitLines(false);
        return new Yaml(style)
                .dump(Json.read(Json.write(definition), Object.class))
                .stripTrailing();
    }
}
