package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.StripeMessage;
import io.probekv.protocol.stripe.StripeValue;
import io.probekv.protocol.stripe.StripedCounter;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stripe of cluster version 1 has no epochs, so its moves leave no record. */
final class UpgradedStripeLossTest extends StripeLossFixture {
  /** Gives every prepare the writes of cluster version 1, until it runs. */
  private final Runnable finalizeUpgrade =
      network.addFilter(
          envelope -> {
            if (!(envelope.message() instanceof ShardMessage.Prepare prepare)) {
              return true;
            }
            network.deliverMessage(
                new Envelope(envelope.from(), envelope.to(), removeEpochs(prepare)));
            return false;
          });

  /** Drops the planners' requests until it runs. Release 1.1.0 does not migrate a counter. */
  private final Runnable allowMigration =
      holdMessages(message -> message instanceof StripeMessage.Restripe);

  @ParameterizedTest
  @CsvSource({"funding, 5", "put, 4"})
  void moveFromBeforeTheMigrationCountsOnce(String operationName, long expectedValue) {
    commitFiveStripeCredits();
    SimServer survivor = stopStripeFollower();
    moveCredits(operationName);
    finalizeUpgrade.run();
    allowMigration.run();
    simulator.runForMs(3000);

    loseStripeShardExcept(survivor);

    assertThat(readStripe().creditSum()).isEqualTo(5);
    assertThat(readBothKeys().get(1)).isEqualTo(Long.toString(expectedValue));
    commitCredits(2);
    moveCredits("merge");
    assertThat(readBothKeys().get(1)).isEqualTo(Long.toString(expectedValue + 2));
  }

  @Test
  void moveFromBeforeAnEarlierFinalizationCountsOnce() {
    commitFiveStripeCredits();
    SimServer survivor = stopStripeFollower();
    moveCredits("funding");
    finalizeUpgrade.run();
    commitCredits(3);
    moveCredits("funding");

    loseStripeShardExcept(survivor);

    assertThat(readBothKeys().get(1)).isEqualTo("8");
  }

  @Test
  void idleCounterMigratesAfterARestartAndKeepsItsStripeAndCredits() {
    commitFiveStripeCredits();
    restartServers();
    assertThat(readStripe().hasEpochs()).isFalse();
    finalizeUpgrade.run();
    allowMigration.run();
    simulator.runForMs(3000);

    assertThat(readStripe()).matches(stripe -> stripe.hasEpochs() && !stripe.isClosed());
    assertThat(readBothKeys().get(1)).isEqualTo("5");
  }

  @Test
  void lostFirstMoveCountsOnceAndHidesNoLaterCredit() {
    commitFiveStripeCredits();
    finalizeUpgrade.run();
    SimServer survivor = stopStripeFollower();
    commitCredits(3);
    moveCredits("funding");

    loseStripeShardExcept(survivor);

    assertThat(readStripe().hasEpochs()).isFalse();
    commitCredits(2);
    assertThat(readStripe().creditSum()).isEqualTo(5);
    commitWrite(coordinator, new Write.Add(secondKey, LARGE_DELTA, 0));
    commitCredits(4);
    assertThat(readStripe().getUnmovedSum(1)).isEqualTo(4);
    assertThat(readBothKeys().get(1)).isEqualTo(Long.toString(LARGE_DELTA + 14));
  }

  /** Both cases leave 5 in the stripe, and nothing that shows whether the base key has them too. */
  @ParameterizedTest
  @CsvSource({"false", "true"})
  void unmigratedCounterHasNoValueAfterALossUntilItIsPut(boolean losesMigration) {
    commitFiveStripeCredits();
    SimServer survivor = stopStripeFollower();
    moveCredits("funding");
    finalizeUpgrade.run();
    if (losesMigration) {
      simulator.runForMs(500);
      observer.kill();
      allowMigration.run();
      simulator.runForMs(3000);
      destroyDisks(
          cluster.getServers().stream()
              .filter(server -> server != survivor && server != observer)
              .toList());
      acceptLoss(2);
    } else {
      loseStripeShardExcept(survivor);
      allowMigration.run();
      simulator.runForMs(3000);
    }

    commitCredits(2);
    assertIsRefused(beginTransaction(observer).readForUpdate(secondKey));
    assertIsRefused(
        observer.openConnection(0).sendRequest(new TxnRequest.Get(List.of(secondKey), 5000)));
    assertIsRefused(beginTransaction(observer).commit(new Write.Add(secondKey, -10, 0)));

    commitWrite(coordinator, SimTransaction.createPut(secondKey, "7"));
    commitCredits(2);
    assertThat(readBothKeys().get(1)).isEqualTo("9");
  }

  @Test
  void unmigratedCounterKeepsItsValueAfterALossOfOnlyTheBaseShard() {
    commitFiveStripeCredits();
    finalizeUpgrade.run();
    simulator.runForMs(500);

    loseBaseShardExceptObserver();

    assertThat(readBothKeys().get(1)).isEqualTo("5");
  }

  private void assertIsRefused(CompletableFuture<Reply> reply) {
    assertThat(cluster.awaitReply(reply))
        .isInstanceOfSatisfying(
            Reply.Failure.class,
            failure -> {
              assertThat(failure.code()).isEqualTo(ErrorCode.ERR);
              assertThat(failure.message()).contains(secondKey + " a value from 7 to 12");
            });
  }

  private static ShardMessage.Prepare removeEpochs(ShardMessage.Prepare prepare) {
    List<Write> writes =
        prepare.writes().stream().map(UpgradedStripeLossTest::removeEpochs).toList();
    RecordComponent[] components = ShardMessage.Prepare.class.getRecordComponents();
    try {
      Object[] arguments = new Object[components.length];
      for (int i = 0; i < components.length; i++) {
        arguments[i] =
            components[i].getName().equals("writes")
                ? WriteList.copyOf(writes)
                : components[i].getAccessor().invoke(prepare);
      }
      return ShardMessage.Prepare.class
          .getConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
          .newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot copy " + prepare, e);
    }
  }

  private static Write removeEpochs(Write write) {
    if (write instanceof Write.AddEpochSums addition) {
      return addition.asAddStripes().isMove() ? addition.asAdd() : addition.asAddStripes();
    }
    if (!(write instanceof Write.Put put) || !put.kind().isStriped()) {
      return write;
    }
    if (put.key().isStripe()) {
      return StripeValue.decodeValue(put.value()).isClosed()
          ? new Write.Delete(put.key())
          : new Write.Put(put.key(), Decimals.formatLong(0), 0);
    }
    StripedCounter base = StripedCounter.decodeValue(put.value());
    return new StripedCounter(base.baseValue(), base.stripeCount()).toWrite(put.key());
  }
}
