package io.fedcat.model.claim;

import com.fasterxml.jackson.annotation.JsonValue;
import io.fedcat.model.FormatLevel;
import java.util.Locale;

/** What a claim allows. A lane has at most one live claim of each kind. */
public enum ClaimKind {
    /** To publish to or correct lanes, to hand rows into them, or to fold a file store. */
    WRITE,
    /** To hand rows off from lanes, and to seal them beforehand. */
    MOVE,
    /**
     * To run the table's workers in a pool. It is taken on the table's first source. It only divides tables among pools, and
     * allows no commit: the workers still take their own claims.
     */
    POOL,
    /** To edit the table's rows. It is taken on the table's first file store of its own. Others' corrections wait meanwhile. */
    EDIT;

    /** The level that brought it. */
    public FormatLevel level() {
        return this == EDIT ? FormatLevel.LEVEL_12 : FormatLevel.OLDEST;
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
