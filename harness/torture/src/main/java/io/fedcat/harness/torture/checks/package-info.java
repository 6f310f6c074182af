/** The judge. Each check reads a history, and shares no logic with the catalog. */
package io.fedcat.harness.torture.checks;
