/** The HTTP API of {@code docs/openapi.yaml}. Each event loop has its own endpoints, which share nothing but {@link io.fedcat.server.http.Services}. */
package io.fedcat.server.http;
