/**
 * A naive world to hold the state machine to. {@code Stores} keep real values, writers copy them under one cut and
 * commit later, and {@code Truth} says what each row should read as, knowing nothing of bounds or of where rows are.
 */
package io.fedcat.catalog.simulation;
