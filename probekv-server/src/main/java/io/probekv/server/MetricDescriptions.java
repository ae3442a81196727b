package io.probekv.server;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.config.MeterFilter;
import java.util.ResourceBundle;

/** Gives each meter its Prometheus HELP text from {@code metrics.properties}. */
final class MetricDescriptions implements MeterFilter {
  private final ResourceBundle descriptions = ResourceBundle.getBundle("io.probekv.server.metrics");

  @Override
  public Meter.Id map(Meter.Id id) {
    return descriptions.containsKey(id.getName())
        ? new Meter.Id(
            id.getName(),
            Tags.of(id.getTags()),
            id.getBaseUnit(),
            descriptions.getString(id.getName()),
            id.getType())
        : id;
  }
}
