package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

final class NativeHeapTrimmerTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void jvmAcceptsTheCommand() {
    assertThat(NativeHeapTrimmer.trimNativeHeap()).isTrue();
  }
}
