package io.probekv.bench.fleet;

import io.probekv.protocol.wire.Codec;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * The bench processes of one run. All must make the same sequence of calls; each call blocks until
 * the others have made it, so it is also a barrier.
 */
public interface Fleet {
  /** The fleet of a process that runs alone. */
  Fleet SINGLE_MACHINE =
      new Fleet() {
        @Override
        public int getMachineIndex() {
          return 0;
        }

        @Override
        public int getMachineCount() {
          return 1;
        }

        @Override
        public <T> List<T> gatherValues(Codec<T> codec, T value) {
          return List.of(value);
        }

        @Override
        public <T> void exchangeValues(
            Codec<T> codec, IntFunction<T> valueForMachine, Consumer<T> receiver) {
          receiver.accept(valueForMachine.apply(0));
        }
      };

  int getMachineIndex();

  int getMachineCount();

  /** Sends {@code value} to every machine, and returns the values of all in machine order. */
  <T> List<T> gatherValues(Codec<T> codec, T value);

  /**
   * Sends each machine its own value, and passes the values sent to this machine to {@code
   * receiver}.
   */
  <T> void exchangeValues(Codec<T> codec, IntFunction<T> valueForMachine, Consumer<T> receiver);

  /**
   * Returns the first of {@code itemCount} items that machine {@code machineIndex} loads or audits.
   */
  default int getPartitionStart(int itemCount, int machineIndex) {
    return (int) ((long) itemCount * machineIndex / getMachineCount());
  }
}
