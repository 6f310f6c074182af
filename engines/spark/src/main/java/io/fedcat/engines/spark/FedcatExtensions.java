package io.fedcat.engines.spark;

import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.SparkSessionExtensionsProvider;
import scala.runtime.BoxedUnit;

/** Gives each query its {@link OneCut one cut}. Spark finds this by itself, if the jar is there when a session starts. */
public final class FedcatExtensions implements SparkSessionExtensionsProvider {
    @Override
    public BoxedUnit apply(SparkSessionExtensions extensions) {
        extensions.injectPlanNormalizationRule(OneCut::new);
        return BoxedUnit.UNIT;
    }
}
