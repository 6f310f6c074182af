/** Who is asking, and what they may do. See {@code docs/security.md}. */
package io.fedcat.model.access;
