package io.probekv.core.loss;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.replication.LossEpochs;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.ClusterRequest.StartEpoch;
import io.probekv.protocol.cluster.ClusterEpoch;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.Inventory;
import io.probekv.protocol.cluster.Inventory.Activity;
import io.probekv.protocol.cluster.Inventory.Content;
import io.probekv.protocol.cluster.Resumption;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.protocol.cluster.ShardInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks properties of the plans for random inventories of 9 servers and 4 shards. */
final class LossPlannerTest {
  private static final int SEED_COUNT = 3000;
  private static final int SERVER_COUNT = 9;
  private static final int SHARD_COUNT = 4;
  private static final int SHARD_SLOT_COUNT = Key.SLOT_COUNT / SHARD_COUNT;

  private record Example(Random random, ClusterMap map, List<Inventory> inventories) {
    LossPlanner createPlanner() {
      return new LossPlanner(map, inventories);
    }

    List<Loss> listLosses() {
      return createPlanner().listLosses();
    }

    StartEpoch createPlan() {
      return createPlanner().createPlan(listLosses(), 7);
    }

    Stream<Inventory.Replica> streamReplicas(int groupId) {
      return inventories.stream()
          .flatMap(inventory -> inventory.replicas().stream())
          .filter(replica -> replica.groupId() == groupId);
    }

    Inventory.Replica getSource(Loss loss) {
      return inventories.stream()
          .filter(inventory -> inventory.serverId() == loss.sourceId())
          .flatMap(inventory -> inventory.replicas().stream())
          .filter(replica -> replica.groupId() == loss.getGroupId())
          .findFirst()
          .orElseThrow();
    }

    ShardInfo getGroup(int groupId) {
      return map.listGroups().get(groupId);
    }

    List<Integer> listAnsweringIds() {
      return inventories.stream().map(Inventory::serverId).toList();
    }
  }

  @Test
  void orderOfTheInventoriesDoesNotChangeThePlan() {
    checkExamples(
        example -> {
          StartEpoch plan = example.createPlan();
          Collections.shuffle(example.inventories(), example.random());
          assertThat(example.createPlan()).isEqualTo(plan);
        });
  }

  @Test
  void resumedGroupHasNoLeaderAndAllOfItsMembersHaveAnswered() {
    checkResumptions(
        (example, resumption) -> {
          int groupId = resumption.group().id();
          assertThat(example.streamReplicas(groupId))
              .noneMatch(replica -> replica.activity() == Activity.LEADING);
          assertThat(example.listAnsweringIds())
              .containsAll(example.getGroup(groupId).listMembers());
        });
  }

  @Test
  void groupResumesWithThreeAnsweringVotersAndItsSource() {
    checkResumptions(
        (example, resumption) -> {
          List<Integer> voters = resumption.group().replicas();
          assertThat(voters).hasSize(3).doesNotHaveDuplicates();
          assertThat(example.listAnsweringIds()).containsAll(voters);
          assertThat(resumption.processIds())
              .containsAll(voters.stream().map(LossPlannerTest::getProcessId).toList())
              .contains(getProcessId(resumption.sourceId()));
        });
  }

  @Test
  void groupResumesEmptyOnlyIfNoServerHasItsKeys() {
    checkResumptions(
        (example, resumption) -> {
          ShardInfo group = resumption.group();
          boolean hasKeys =
              example.inventories().stream()
                  .flatMap(inventory -> inventory.replicas().stream())
                  .filter(replica -> replica.content() != Content.NONE)
                  .anyMatch(
                      replica ->
                          replica.groupId() == group.id()
                              || (group.id() != 0
                                  && replica.firstSlot() <= group.firstSlot()
                                  && group.firstSlot() < replica.endSlot()));
          assertThat(resumption.isEmpty()).isEqualTo(!hasKeys);
        });
  }

  @Test
  void sourceHasTheBestLogAndReplacesNoCopyOfAChild() {
    checkExamples(
        example -> {
          for (Loss loss : example.listLosses()) {
            example
                .streamReplicas(loss.getGroupId())
                .filter(replica -> replica.content() == Content.LOG)
                .max(
                    Comparator.comparingLong(Inventory.Replica::lastTerm)
                        .thenComparingLong(Inventory.Replica::lastIndex))
                .ifPresent(
                    best ->
                        assertThat(example.getSource(loss))
                            .extracting("content", "lastTerm", "lastIndex")
                            .containsExactly(Content.LOG, best.lastTerm(), best.lastIndex()));
            for (ShardInfo child : loss.groups().subList(1, loss.groups().size())) {
              assertThat(example.streamReplicas(child.id()))
                  .allMatch(replica -> replica.content() == Content.NONE);
            }
          }
        });
  }

  @Test
  void eachGroupResumesOnceInATermAboveAllKnownOnes() {
    checkExamples(
        example -> {
          StartEpoch plan = example.createPlan();
          assertThat(plan.resumptions())
              .map(resumption -> resumption.group().id())
              .doesNotHaveDuplicates();
          long term = ClusterEpoch.getNumber(plan.map().getEpochId()) * LossEpochs.TERM_COUNT;
          for (ShardInfo group : example.map().listGroups()) {
            assertThat(example.streamReplicas(group.id())).allMatch(copy -> copy.term() < term);
            boolean isResumed =
                plan.resumptions().stream().anyMatch(other -> other.group().id() == group.id());
            assertThat(plan.map().findResumptionTerm(group.id(), group.firstSlot()))
                .isEqualTo(isResumed ? term : 0);
          }
        });
  }

  @Test
  void serversWithoutReplicasMayBeDown() {
    checkExamples(
        example -> {
          List<Integer> listedIds = example.listLosses().stream().map(Loss::getGroupId).toList();
          example.inventories().removeIf(inventory -> inventory.serverId() > 6);
          if (example.map().listGroups().stream().allMatch(ShardInfo::isFullyReplicated)) {
            assertThat(example.listLosses()).map(Loss::getGroupId).isEqualTo(listedIds);
          }
        });
  }

  @Test
  void mapOfAnEarlierEpochAddsNoChildToAResumedShard() {
    checkResumptions(
        (example, resumption) -> {
          ShardInfo parent = resumption.group();
          ClusterMap resumed = example.createPlan().map();
          if (parent.id() != ClusterMap.PLACEMENT_GROUP_ID) {
            ClusterMap returning =
                example
                    .map()
                    .mergeGroups(
                        List.of(
                            new ShardInfo(
                                99,
                                parent.getMiddleSlot(),
                                parent.endSlot(),
                                List.of(7, 8, 9),
                                7)));
            assertThat(resumed.mergeWith(returning)).isSameAs(resumed);
            assertThat(returning.mergeWith(resumed)).isEqualTo(resumed);
          }
        });
  }

  private static void checkResumptions(BiConsumer<Example, Resumption> check) {
    checkExamples(
        example ->
            example
                .createPlan()
                .resumptions()
                .forEach(resumption -> check.accept(example, resumption)));
  }

  private static void checkExamples(Consumer<Example> check) {
    List<Loss> allLosses = new ArrayList<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Example example = createExample(new Random(seed));
      List<Loss> losses = example.listLosses();
      allLosses.addAll(losses);
      try {
        if (!losses.isEmpty() && example.inventories().size() >= 3) {
          check.accept(example);
        }
      } catch (AssertionError e) {
        throw new AssertionError("seed " + seed + ": " + example, e);
      }
    }
    assertThat(allLosses)
        .anyMatch(Loss::isEmpty)
        .anyMatch(loss -> loss.groups().size() > 1)
        .anyMatch(loss -> loss.cause().contains("lost their disks"));
  }

  /** Only servers 1 to 6 have replicas. */
  private static Example createExample(Random random) {
    List<ServerInfo> servers =
        IntStream.rangeClosed(1, SERVER_COUNT)
            .mapToObj(id -> new ServerInfo(id, "zone" + id % 3, "host:" + id, ServerState.ACTIVE))
            .toList();
    List<ShardInfo> groups =
        IntStream.rangeClosed(0, SHARD_COUNT).mapToObj(id -> createGroup(random, id)).toList();
    List<Inventory> inventories = new ArrayList<>();
    for (ServerInfo server : servers) {
      List<Inventory.Replica> replicas =
          groups.stream()
              .filter(group -> server.id() <= 6)
              .filter(group -> random.nextInt(10) < (group.hasMember(server.id()) ? 9 : 1))
              .map(group -> createReplica(random, group))
              .toList();
      if (random.nextInt(10) > 0) {
        inventories.add(new Inventory(server.id(), getProcessId(server.id()), List.of(), replicas));
      }
    }
    return new Example(
        random,
        new ClusterMap(1, 1, servers, groups.subList(1, groups.size()), groups.get(0)),
        inventories);
  }

  private static ShardInfo createGroup(Random random, int id) {
    List<Integer> voters =
        random.ints(1, 7).distinct().limit(random.nextInt(20) == 0 ? 2 : 3).boxed().toList();
    return new ShardInfo(
        id, Math.max(0, id - 1) * SHARD_SLOT_COUNT, id * SHARD_SLOT_COUNT, voters, voters.get(0));
  }

  private static Inventory.Replica createReplica(Random random, ShardInfo group) {
    Content content = random.nextBoolean() ? Content.NONE : drawConstant(random, Content.values());
    Activity activity =
        random.nextInt(3) > 0 ? Activity.DISK_LOST : drawConstant(random, Activity.values());
    int missedSplitCount = group.id() == 0 ? 0 : Math.max(0, random.nextInt(-3, 3));
    long term = random.nextInt(3) * LossEpochs.TERM_COUNT + random.nextInt(1, 4);
    boolean hasKeys = content != Content.NONE;
    return new Inventory.Replica(
        group.id(),
        group,
        content,
        activity,
        hasKeys ? group.firstSlot() : 0,
        hasKeys
            ? Math.min(Key.SLOT_COUNT, group.endSlot() + missedSplitCount * SHARD_SLOT_COUNT)
            : 0,
        term,
        content == Content.LOG ? term : 0,
        content == Content.LOG ? random.nextInt(1, 5) : 0,
        content == Content.RETAINED_COPY ? random.nextInt(1, 5) : 0,
        group.replicas(),
        activity == Activity.DISK_LOST ? group.replicas().subList(0, 2) : List.of());
  }

  private static <T> T drawConstant(Random random, T[] constants) {
    return constants[random.nextInt(constants.length)];
  }

  private static long getProcessId(int serverId) {
    return 1000L + serverId;
  }
}
