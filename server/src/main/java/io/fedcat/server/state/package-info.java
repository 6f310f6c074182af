/** The catalog as this node has applied it, and the commands as the log stores them. */
package io.fedcat.server.state;
