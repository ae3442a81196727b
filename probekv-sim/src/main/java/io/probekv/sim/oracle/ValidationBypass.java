package io.probekv.sim.oracle;

import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.SimNetwork;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * A planted bug: a network filter that confirms validation checks without delivering them. The edge
 * of a request for several keys is still checked, because a check does not name its key.
 */
final class ValidationBypass implements Predicate<Envelope> {
  private record WaitKey(TxnId txnId, int waitId) {}

  private final SimNetwork network;
  private final Map<WaitKey, DeadlockCycle.Member> membersByWait = new HashMap<>();

  ValidationBypass(SimNetwork network) {
    this.network = network;
  }

  @Override
  public boolean test(Envelope envelope) {
    DetectorMessage.CheckResult result = null;
    if (envelope.message() instanceof ShardMessage.Acquire acquire && acquire.keys().size() == 1) {
      membersByWait.put(
          new WaitKey(acquire.txnId(), acquire.waitId()),
          new DeadlockCycle.Member(
              acquire.txnId(),
              "",
              acquire.keys().get(0),
              acquire.mode(),
              LockMode.EXCLUSIVE,
              acquire.shardId()));
    } else if (envelope.message() instanceof DetectorMessage.CheckWaits check) {
      result = new DetectorMessage.CheckResult(check.checkId(), true);
    } else if (envelope.message() instanceof DetectorMessage.CheckEdges check) {
      List<DeadlockCycle.Member> members =
          check.edges().stream()
              .map(edge -> membersByWait.get(new WaitKey(edge.waiter(), edge.waitId())))
              .toList();
      result =
          members.contains(null)
              ? null
              : new DetectorMessage.CheckResult(check.checkId(), true, members, 0);
    }
    if (result != null) {
      network.deliverMessage(new Envelope(envelope.to(), envelope.from(), result));
    }
    return result == null;
  }
}
