/** Takes requests to the leader, and through the log. */
package io.fedcat.server.write;
