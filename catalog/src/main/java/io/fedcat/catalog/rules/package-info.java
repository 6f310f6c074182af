/**
 * Decides commits. Each kind of change has its class, and the rules that several share have theirs: {@code Fence} (rules
 * 1 and 6), {@code Continuity} (rule 2) and {@code SchemaFit} (rule 3). A broken rule is a thrown {@code
 * CatalogException}, which discards the commit's draft. A change looks only at what it touches, which is rule 7.
 */
package io.fedcat.catalog.rules;
