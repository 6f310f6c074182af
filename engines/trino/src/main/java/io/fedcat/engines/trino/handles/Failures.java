package io.fedcat.engines.trino.handles;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.error.CatalogException;
import io.trino.spi.ErrorCode;
import io.trino.spi.ErrorCodeSupplier;
import io.trino.spi.ErrorType;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives the failures of the catalog and the stores a code, without which Trino reports each as a bug of its own. */
public enum Failures implements ErrorCodeSupplier {
    FEDCAT_CATALOG_ERROR(0x7fed_0000),
    FEDCAT_STORE_ERROR(0x7fed_0001);

    private final int code;

    Failures(int code) {
        this.code = code;
    }

    public static <T extends @Nullable Object> T coded(Supplier<T> work) {
        try {
            return work.get();
        } catch (CatalogException e) {
            throw new TrinoException(codeOf(e), e.getMessage(), e);
        } catch (StoreException e) {
            throw new TrinoException(FEDCAT_STORE_ERROR, e.getMessage(), e);
        }
    }

    @Override
    public ErrorCode toErrorCode() {
        return new ErrorCode(code, name(), ErrorType.EXTERNAL);
    }

    private static ErrorCodeSupplier codeOf(CatalogException refusal) {
        return switch (refusal.code()) {
            case FORBIDDEN -> StandardErrorCode.PERMISSION_DENIED;
            case BELOW_HORIZON, FUTURE_VERSION -> StandardErrorCode.INVALID_ARGUMENTS;
            default -> FEDCAT_CATALOG_ERROR;
        };
    }
}
