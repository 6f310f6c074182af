package io.fedcat.model.request;

import io.fedcat.model.FormatLevel;

/** Lets collectors free what the newest backup names, until another is {@linkplain RecordBackup recorded}. */
public record ReleaseBackup() implements Request<Receipt.Released> {
    @Override
    public FormatLevel level() {
        return FormatLevel.LEVEL_12;
    }
}
