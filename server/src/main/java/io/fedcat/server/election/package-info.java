/** Hastens the election that follows the loss of a leader. Nothing here bears on safety. */
package io.fedcat.server.election;
