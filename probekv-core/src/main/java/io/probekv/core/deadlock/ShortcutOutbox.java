package io.probekv.core.deadlock;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.Shortcut;
import io.probekv.protocol.peer.Shortcut.LockId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Sends shortcuts to their lower-ranked ends, in one message for each lock table. */
final class ShortcutOutbox {
  private final Loop loop;
  private final Map<Long, List<Shortcut>> shortcutsByEpoch = new LinkedHashMap<>();

  ShortcutOutbox(Loop loop) {
    this.loop = loop;
  }

  void addShortcut(Shortcut shortcut) {
    shortcutsByEpoch
        .computeIfAbsent(Shortcuts.getLowerEnd(shortcut).epoch(), unused -> new ArrayList<>())
        .add(shortcut);
  }

  void flushShortcuts() {
    for (List<Shortcut> shortcuts : shortcutsByEpoch.values()) {
      LockId lock = Shortcuts.getLowerEnd(shortcuts.get(0));
      loop.send(lock.serverId(), new DetectorMessage.Shortcuts(lock.shardId(), shortcuts));
    }
    shortcutsByEpoch.clear();
  }
}
