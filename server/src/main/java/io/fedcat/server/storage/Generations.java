package io.fedcat.server.storage;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import java.util.HashMap;
import java.util.Map;

/**
 * The latest known generation of each member's witness. A member takes a higher generation whenever it opens without a
 * current witness, so a witness with a lower generation was left behind on a former host and must not be believed.
 *
 * @param byMember the generations by name and address, since a removed voter may run after another has taken its name
 */
public record Generations(Map<String, Long> byMember) {
    public static final Generations NONE = new Generations(Map.of());

    public Generations {
        byMember = Map.copyOf(byMember);
    }

    public static Generations of(Member member, long generation) {
        return generation == 0 ? NONE : new Generations(Map.of(keyOf(member), generation));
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
    public long get(Member member) {
        return byMember.getOrDefault(keyOf(member), 0L);
    }

    /** How many other members have had this one's name. */
    long namesakesOf(Member member) {
        return byMember.keySet().stream()
                .filter(key -> key.startsWith(member.name() + "@") && !key.equals(keyOf(member)))
                .count();
    }

    /** Whether the other table has nothing to add to this table. */
    public boolean covers(Generations other) {
        for (Map.Entry<String, Long> entry : other.byMember.entrySet()) {
            if (byMember.getOrDefault(entry.getKey(), 0L) < entry.getValue()) {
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

    /** It is short, because it travels with every Raft message. Namesakes that share a key only outdate each other's witness. */
    private static String keyOf(Member member) {
        return member.name() + "@" + Integer.toHexString(member.toString().hashCode());
    }
}
