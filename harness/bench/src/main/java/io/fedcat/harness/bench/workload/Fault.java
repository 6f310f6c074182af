package io.fedcat.harness.bench.workload;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Locale;

/** Something that is done to nodes at a set time, and undone later. */
public record Fault(double atS, @JsonProperty("do") Action action, Victim target, double forS) {
    public enum Action {
        @JsonProperty("kill")
        KILL,
        @JsonProperty("pause")
        PAUSE,
        @JsonProperty("isolate")
        ISOLATE,
        @JsonProperty("wipe")
        WIPE
    }

    public enum Victim {
        @JsonProperty("leader")
        LEADER,
        @JsonProperty("follower")
        FOLLOWER,
        @JsonProperty("majority")
        MAJORITY
    }

    public Fault {
        Range.notNegative("at_s", atS);
        Range.notNegative("for_s", forS);
        Range.require(action != Action.WIPE || target != Victim.MAJORITY, "a wipe of less than a majority");
    }

    public String label() {
        return (action + " " + target).toLowerCase(Locale.ROOT);
    }
}
