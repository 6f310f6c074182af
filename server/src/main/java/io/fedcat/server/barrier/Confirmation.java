package io.fedcat.server.barrier;

import io.fedcat.model.cluster.Member;
import java.util.List;

/** A majority's word that nothing beyond {@code index} had been acknowledged or served when the round began. */
public record Confirmation(Member leader, long term, long index, List<String> voters) {}
