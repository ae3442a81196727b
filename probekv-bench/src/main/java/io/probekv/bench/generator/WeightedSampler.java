package io.probekv.bench.generator;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws indexes with probability proportional to fixed weights. Thread-safe. */
public final class WeightedSampler {
  private final double[] cumulativeWeights;

  public WeightedSampler(double[] weights) {
    cumulativeWeights = weights.clone();
    for (int i = 1; i < weights.length; i++) {
      cumulativeWeights[i] += cumulativeWeights[i - 1];
    }
  }

  /** Returns a sampler in which index {@code i} has weight {@code (i + 1)^-exponent}. */
  public static WeightedSampler createZipf(int count, double exponent) {
    return new WeightedSampler(
        IntStream.rangeClosed(1, count).mapToDouble(rank -> Math.pow(rank, -exponent)).toArray());
  }

  public int sampleIndex(RandomGenerator random) {
    double sample = (1 - random.nextDouble()) * cumulativeWeights[cumulativeWeights.length - 1];
    int index = Arrays.binarySearch(cumulativeWeights, sample);
    return index < 0 ? -index - 1 : index;
  }
}
