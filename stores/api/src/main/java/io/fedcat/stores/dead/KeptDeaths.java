package io.fedcat.stores.dead;

/**
 * What a store knows of a table's edits between two restores.
 *
 * @param written edits are known to have saved the rows below this position
 * @param saved the origins that were dead in the end
 * @param doubtful those of edits that may never have been saved
 */
public record KeptDeaths(long written, DeadSet saved, DeadSet doubtful) {}
