package io.fedcat.server.barrier;

import io.fedcat.server.disk.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A majority's word that the entry at {@code committed} is committed, and that nothing beyond it had been acknowledged or
 * served when the round began.
 *
 * @param leader the name of the leader that said so; null if the voters' logs showed it without one
 */
public record Confirmation(Position committed, @Nullable String leader, List<String> voters) {}
