/** A node's certificate and those that it trusts, kept up to date with their files. */
package io.fedcat.server.tls;
