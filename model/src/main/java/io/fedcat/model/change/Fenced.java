package io.fedcat.model.change;

/** A {@link Change} that is made under a claim. */
public sealed interface Fenced permits Publish, Correct, Seal, HandOff, Fold, Edit {
    long token();
}
