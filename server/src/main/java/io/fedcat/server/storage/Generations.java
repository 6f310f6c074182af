package io.fedcat.server.storage;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import java.util.HashMap;
import java.util.Map;

/**
 * The latest known generation of each member's witness. A member takes a higher generation whenever it opens without a
 * current witness, so a witness with a lower generation was left behind on a former host and must not be believed.
 *
 * @param byMember the generations by the members' names
 */
public record Generations(Map<String, Long> byMember) {
    public static final Generations NONE = new Generations(Map.of());

    public Generations {
        byMember = Map.copyOf(byMember);
    }

    public static Generations of(String member, long generation) {
        return generation == 0 ? NONE : new Generations(Map.of(member, generation));
    }

    public static Generations read(ByteReader in) {
        Map<String, Long> byMember = new HashMap<>();
        in.list(each -> Map.entry(each.text(), each.number()))
                .forEach(entry -> byMember.put(entry.getKey(), entry.getValue()));
        return new Generations(byMember);
    }

    public ByteWriter write(ByteWriter out) {
        return out.list(
                byMember.entrySet(), (each, entry) -> each.text(entry.getKey()).number(entry.getValue()));
    }

    /** Returns 0 for a member that is not known to have opened. */
    public long get(String member) {
        return byMember.getOrDefault(member, 0L);
    }

    /** Whether the other table has nothing to add to this table. */
    public boolean covers(Generations other) {
        for (Map.Entry<String, Long> entry : other.byMember.entrySet()) {
            if (get(entry.getKey()) < entry.getValue()) {
                return false;
            }
        }
        return true;
    }

    /** Takes the later generation for each member. */
    public Generations merge(Generations other) {
        Map<String, Long> merged = new HashMap<>(byMember);
        other.byMember.forEach((member, generation) -> merged.merge(member, generation, Math::max));
        return new Generations(merged);
    }
}
