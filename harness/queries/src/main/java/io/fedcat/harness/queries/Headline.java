package io.fedcat.harness.queries;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.fedcat.model.codec.Omittable;
import org.jspecify.annotations.Nullable;

/**
 * The few numbers by which runs are compared. Those that a run did not measure are left out.
 *
 * @param failed requests that got an error or no answer in time
 * @param isVoid whether the load was not offered as planned, so that the times say nothing
 */
public record Headline(
        long wrongAnswers,
        long failed,
        @JsonProperty("void") boolean isVoid,
        @Omittable @Nullable Double freshnessP99Ms,
        @Omittable @Nullable Double loadTableP99Ms,
        @Omittable @Nullable Double queryP99Ms,
        @Omittable @Nullable Double poolCores,

        @Omittable @JsonProperty("s3_dollars_a_month") @Nullable
        Double s3DollarsAMonth,

        @Omittable @Nullable Double untrimmedSeconds) {}
