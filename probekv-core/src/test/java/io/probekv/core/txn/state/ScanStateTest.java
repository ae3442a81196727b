package io.probekv.core.txn.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.txn.state.ScanState.Pin;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class ScanStateTest {
  private static final int SLOT_COUNT = 24;

  @Test
  void overlappingPinsYieldTheEarliestOfThoseThatEndLast() {
    SplittableRandom random = new SplittableRandom(1);
    ScanState scans = new ScanState();
    for (int round = 0; round < 200; round++) {
      scans.discardPins();
      List<Pin> pins = new ArrayList<>();
      for (int waitId = 0; waitId < 10; waitId++) {
        int firstSlot = random.nextInt(SLOT_COUNT);
        pins.add(new Pin(1, 1, waitId, firstSlot, firstSlot + random.nextInt(1, 9)));
        scans.addPin(pins.get(waitId));
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
          assertThat(scans.findPin(slot)).isEqualTo(searchLinearly(pins, slot));
        }
      }
    }
  }

  private static @Nullable Pin searchLinearly(List<Pin> pins, int slot) {
    return pins.stream()
        .filter(pin -> pin.firstSlot() <= slot && slot < pin.endSlot())
        .max(Comparator.comparingInt(Pin::endSlot))
        .orElse(null);
  }
}
