/** What a node notices for its operators. Nothing here is replicated, and no answer to a client depends on it. */
package io.fedcat.server.monitor;
