package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

final class ReadBatcherTest {
  private final ArrayDeque<Runnable> threadTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> loopTasks = new ArrayDeque<>();
  private final ReadBatcher batcher = new ReadBatcher(threadTasks::add, loopTasks::add);
  private final List<Integer> results = new ArrayList<>();

  @Test
  void readsOfOneTurnShareAThreadUntilOneIsSlow() {
    batcher.addRead(() -> readSlowly(0), results::add);
    batcher.addRead(() -> readSlowly(1), results::add);
    batcher.addRead(() -> readSlowly(2), results::add);
    runTasks(loopTasks);
    assertThat(threadTasks).hasSize(1);

    threadTasks.remove().run();
    runTasks(loopTasks);
    assertThat(results).containsExactly(0);
    assertThat(threadTasks).hasSize(2);

    runTasks(threadTasks);
    batcher.addRead(() -> 3, results::add);
    batcher.addRead(() -> 4, results::add);
    runTasks(loopTasks);
    assertThat(threadTasks).as("tasks of a turn that follows a slow read").hasSize(2);
    runTasks(threadTasks);
    runTasks(loopTasks);
    assertThat(results).containsExactly(0, 1, 2, 3, 4);
  }

  private static int readSlowly(int result) {
    long endNanos = System.nanoTime() + 1_000_000;
    while (System.nanoTime() - endNanos < 0) {
      LockSupport.parkNanos(100_000);
    }
    return result;
  }

  private static void runTasks(ArrayDeque<Runnable> tasks) {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }
}
