/** Backups as files, and the thread on which a voter takes them. */
package io.fedcat.server.backup;
