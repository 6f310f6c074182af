package io.fedcat.stores.s3;

import io.fedcat.stores.StoreAnswers;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;

/** Notes S3's {@link StoreAnswers}. The SDK finds this class through the resource {@code execution.interceptors}. */
public final class CountedAnswers implements ExecutionInterceptor {
    @Override
    public void afterExecution(Context.AfterExecution context, ExecutionAttributes attributes) {
        StoreAnswers.noteOne();
    }
}
