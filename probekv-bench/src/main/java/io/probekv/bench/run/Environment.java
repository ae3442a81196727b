package io.probekv.bench.run;

import io.probekv.bench.driver.Dataset;
import io.probekv.bench.driver.Target;
import io.probekv.bench.fleet.Fleet;
import io.probekv.bench.measure.UsageSampler;
import java.util.function.Consumer;

/**
 * The system under test, the other bench machines, and the sinks for lines of progress and for
 * lines of this machine's {@link ResultLog}.
 */
public record Environment(
    Target target,
    Dataset dataset,
    UsageSampler usageSampler,
    Fleet fleet,
    Consumer<String> progress,
    Consumer<String> resultLines) {}
