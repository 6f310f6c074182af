package io.fedcat.data.error;

/**
 * A row is too long for this process's heap. It stays where it is, as any misfit does. But it may be a sound row that was confirmed, so
 * nobody may conclude that the table has no row there.
 */
public final class RowTooLongException extends MisfitException {
    public RowTooLongException(String source, int lane, long position, String reason) {
        super(source, lane, position, "is too long for this process", reason);
    }
}
