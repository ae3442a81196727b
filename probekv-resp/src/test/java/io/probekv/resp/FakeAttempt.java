package io.probekv.resp;

import io.probekv.protocol.Key;
import io.probekv.resp.attempt.CoordinatorAccess;

/** An attempt that reads whole and current values, and measures no time. */
abstract class FakeAttempt implements CoordinatorAccess {
  @Override
  public void omitDuration() {}

  @Override
  public void truncateValues() {}

  @Override
  public void readWholeValues() {}

  @Override
  public long getLockWaitSpanMs() {
    return 0;
  }

  @Override
  public void requireCurrentValue(Key key) {}
}
