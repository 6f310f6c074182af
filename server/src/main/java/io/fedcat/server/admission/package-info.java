/**
 * Admission control: what a node does when it is offered more than it can serve. docs/admission.md explains the design.
 *
 * <p>Consensus has threads of its own and is never refused. Writes wait in the leader's {@link
 * io.fedcat.server.admission.WriteQueue}, where renewals go first and tables take turns. Cuts and new connections wait in
 * queues that a {@link io.fedcat.server.admission.QueueLimit} bounds. Whatever finds its queue full gets {@code overloaded}.
 */
package io.fedcat.server.admission;
