package io.probekv.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.DefaultEventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The event loop shuts down while it accepts a task. */
class NettyRuntimeTest {
  private final AtomicInteger runCount = new AtomicInteger();

  @Test
  void queuedTaskIsRejectedAndNeverRuns() {
    List<Runnable> queue = new ArrayList<>();

    assertThatThrownBy(() -> createRuntime(queue::add).execute(runCount::incrementAndGet))
        .isInstanceOf(RejectedExecutionException.class);
    queue.forEach(Runnable::run);
    assertThat(runCount).hasValue(0);
  }

  @Test
  void taskThatRanIsNotRejected() {
    createRuntime(Runnable::run).execute(runCount::incrementAndGet);

    assertThat(runCount).hasValue(1);
  }

  private static NettyRuntime createRuntime(Executor queue) {
    return new NettyRuntime(
        new DefaultEventLoop() {
          @Override
          public void execute(Runnable task) {
            queue.execute(task);
          }

          @Override
          public boolean isShutdown() {
            return true;
          }
        },
        null);
  }
}
