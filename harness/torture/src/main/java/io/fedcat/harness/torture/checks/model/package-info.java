/** What each change must do to a table, as the documents describe it. */
package io.fedcat.harness.torture.checks.model;
