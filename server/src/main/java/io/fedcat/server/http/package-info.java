/**
 * The HTTP API of {@code docs/openapi.yaml}, and the call stream. Each event loop has its own endpoints and its own cache
 * of encoded tables, so serving a cut takes no lock.
 */
package io.fedcat.server.http;
