package io.probekv.core.runtime;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;

/**
 * Divides a loop's groups into active ones, which get every tick, and idle ones, which share a
 * fixed number of ticks in rotation. So the cost of a tick does not depend on the number of idle
 * groups.
 */
public final class TickSchedule {
  private final IntOpenHashSet activeIds = new IntOpenHashSet();
  private final IntLinkedOpenHashSet idleIds = new IntLinkedOpenHashSet();

  /** A new group is active. */
  public void addGroup(int groupId) {
    idleIds.remove(groupId);
    activeIds.add(groupId);
  }

  public void removeGroup(int groupId) {
    activeIds.remove(groupId);
    idleIds.remove(groupId);
  }

  public int getGroupCount() {
    return activeIds.size() + idleIds.size();
  }

  public int getIdleCount() {
    return idleIds.size();
  }

  /** Has no effect on a group that is active or absent. */
  public void activateGroup(int groupId) {
    if (!idleIds.isEmpty() && idleIds.remove(groupId)) {
      activeIds.add(groupId);
    }
  }

  public void activateAll() {
    if (!idleIds.isEmpty()) {
      activeIds.addAll(idleIds);
      idleIds.clear();
    }
  }

  /** Has no effect on a group that is idle or absent. */
  public void deactivateGroup(int groupId) {
    if (activeIds.remove(groupId)) {
      idleIds.add(groupId);
    }
  }

  /** Returns a copy, so that the caller may change the schedule while it iterates. */
  public int[] listActiveIds() {
    return activeIds.toIntArray();
  }

  /** Returns up to {@code maxCount} idle groups, those that have waited longest for a tick. */
  public int[] takeIdleIds(int maxCount) {
    int[] groupIds = new int[Math.min(maxCount, idleIds.size())];
    for (int i = 0; i < groupIds.length; i++) {
      groupIds[i] = idleIds.firstInt();
      idleIds.addAndMoveToLast(groupIds[i]);
    }
    return groupIds;
  }
}
