package io.fedcat.server.read;

import io.fedcat.server.storage.Position;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A majority's word that a leader has revealed the entry at {@code revealed}, and that nothing beyond it had been
 * acknowledged or served when the round began.
 *
 * @param hash the leader's running hash at the revealed entry
 * @param committed that entry or a later one, which the asker may apply but not serve
 * @param leader the leader that said so; null if the voters' logs showed it without one
 * @param answered the voters whose answers sufficed
 */
public record Confirmation(
        Position revealed,
        long hash,
        Position committed,
        @Nullable String leader,
        List<String> voters,
        Set<String> answered) {}
