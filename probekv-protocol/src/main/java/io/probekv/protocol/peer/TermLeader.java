package io.probekv.protocol.peer;

import io.probekv.protocol.wire.Fixed;

/** The disk that has led a group in {@code term}. Its server has {@code continuityId}. */
public record TermLeader(long term, int serverId, @Fixed long continuityId) {
  public static TermLeader of(long term, Incarnation leader) {
    return new TermLeader(term, leader.serverId(), leader.continuityId());
  }
}
