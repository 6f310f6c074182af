/**
 * Who is there to serve clients. It is hearsay that expires, kept apart from the log: no promise rests on it, and so a
 * read replica joins by starting and leaves by stopping.
 */
package io.fedcat.server.directory;
