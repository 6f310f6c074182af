/** Finds out who a client is, and holds it to its grants and limits. See {@code docs/security.md}. */
package io.fedcat.server.security;
