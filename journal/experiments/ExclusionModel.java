import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * An exhaustive model of the exclusion records of journal/decisions/exclusion-records.md. Run
 * {@code java -Xmx6g ExclusionModel.java [BOUNDS|MUTATION|rules]...}.
 *
 * <p>It has voters A, B and C, a learner L that one entry can promote into a joint membership, a
 * replaced process D, and a majority of witnesses as one register for each record. A request and
 * its reply are one step, but a vote, an acknowledgement or an offer takes effect in a later one.
 * Any step can be omitted for good, which models partitions, stopped servers and rebooted
 * witnesses. An old disk has any lower term, any prefix of a leader's log and any subset of its
 * earlier records.
 *
 * <p>Any entry may be a split. Its child must recover exactly if the parent's recovery has ended
 * with that entry, which gives the last two of the {@link #VIOLATIONS}.
 */
public final class ExclusionModel {
  static final List<String> VIOLATIONS =
      List.of(
          "",
          "a commit is lost",
          "a term has two leaders",
          "a recovery ends without a commit that the lost disk may have applied",
          "the replaced process applies an entry that its successor takes for new");

  /** Each removes one rule. The last three add a fault beyond the design's assumptions. */
  enum Mutation {
    NONE(0, 0, false),
    RECOVERY_NEEDS_NO_RECORD(1, 1, false),
    AUTHOR_VOTES_FOR_ANYBODY(1, 1, false),
    AUTHOR_WINS_WITHOUT_HOLDER(1, 1, false),
    AUTHOR_COMMITS_WITHOUT_HOLDER(1, 1, false),
    AUTHOR_ACKNOWLEDGES_TO_ANYBODY(1, 1, false),
    AUTHOR_TAKES_ENTRIES_FROM_ANYBODY(1, 1, true),
    ACKNOWLEDGEMENT_NEEDS_NO_LEADER_SYNC(1, 1, false),
    HOLDER_IGNORES_TERM(1, 1, false),
    HOLDER_IGNORES_POSITION(1, 1, false),
    OFFER_HAS_NO_TOKEN(1, 1, false),
    WITNESSES_ARE_NOT_ASKED(1, 1, false),
    WITNESSES_REVOKE_AFTER_A_CLAIM(1, 1, true),
    HOLDER_OBEYS_REPLACED_PROCESS(1, 1, true),
    AUTHOR_DOES_NOT_ADOPT(1, 2, false),
    RECOVERING_HOLDER_KEEPS_RECORDS(1, 2, false),
    RECORD_OF_THE_HOLDER_IS_NOT_REVOKED(2, 2, true),
    TWO_DISKS_ARE_OLD_AT_ONCE(1, 2, false),
    OPERATOR_RELEASES_AUTHOR(1, 1, false),
    THIRD_VOTER_MEETS_REPLACED_PROCESS(1, 2, true);

    final Bounds bounds;

    Mutation(int recordCount, int diskFaultCount, boolean hasDuplicate) {
      bounds = new Bounds(2, 1, recordCount, 0, diskFaultCount, hasDuplicate, false, false);
    }
  }

  /**
   * {@code hasDuplicate} lets the process whose disk is replaced first keep running. With a second
   * disk fault and any records, C is absent throughout.
   */
  record Bounds(
      int maxTerm,
      int maxLogLength,
      int recordCount,
      int rebootCount,
      int diskFaultCount,
      boolean hasDuplicate,
      boolean hasPromotion,
      boolean hasSnapshots) {
    boolean isThirdVoterAbsent() {
      return hasDuplicate && diskFaultCount > 1 && recordCount > 0;
    }
  }

  enum Action {
    CAMPAIGN,
    VOTE,
    WIN,
    APPEND,
    PROMOTE,
    SYNC,
    REPLICATE,
    SNAPSHOT,
    COMMIT,
    CRASH,
    REBOOT,
    RESTORE_DISK,
    CREATE_RECORD,
    STORE_RECORD,
    REVOKE,
    REVOKE_WITHOUT_REPLY,
    REVOKE_AT_WITNESSES,
    TRUST_DISK,
    ASK,
    CATCH_UP,
    FINISH_RECOVERY
  }

  interface Visitor {
    void visitSuccessor(byte[] state, Action action, int process, int peer);
  }

  // A state is an array of values from 0 to 3. It has one block per process, and global fields.
  // The durable fields of a block:
  static final int TERM = 0, HAS_VOTED = 1, LOG = 2, CLAIMS = 5, OWN = 8, HELD = 10;
  // Its volatile fields. COUNTED has the votes of a candidate, or the acknowledgements of a leader.
  // ANSWERED has the number of recovery rounds that each member has answered.
  static final int ROLE = 12,
      IS_UNSYNCED = 13,
      COUNTED = 14,
      ANSWERED = 18,
      TARGET_TERM = 22,
      TARGET_INDEX = 23,
      IS_USABLE = 24,
      MUST_REVOKE = 26,
      BLOCK_SIZE = 28;
  static final int LEARNER = 3, DUPLICATE = 4, NOBODY = 3;
  static final int COMMITTED = 5 * BLOCK_SIZE,
      LEADER_LOGS = COMMITTED + 3,
      INCARNATIONS = LEADER_LOGS + 9,
      AUTHORS = INCARNATIONS + 3,
      HOLDERS = AUTHORS + 2,
      RECORD_TERMS = HOLDERS + 2,
      RECORD_LOG_TERMS = RECORD_TERMS + 2,
      RECORD_LOG_INDEXES = RECORD_LOG_TERMS + 2,
      IS_OFFER_IN_FLIGHT = RECORD_LOG_INDEXES + 2,
      DECISIONS = IS_OFFER_IN_FLIGHT + 2,
      WAS_HELD = DECISIONS + 2,
      RECORD_COUNT = WAS_HELD + 2,
      REBOOT_COUNT = RECORD_COUNT + 1,
      FAULT_COUNT = REBOOT_COUNT + 1,
      DUPLICATE_OWNER = FAULT_COUNT + 1,
      FAULTY_SERVER = DUPLICATE_OWNER + 1,
      PROMOTION_TERM = FAULTY_SERVER + 1,
      PROMOTION_INDEX = PROMOTION_TERM + 1,
      OUTGOING_VOTER = PROMOTION_INDEX + 1,
      COMMITTED_AT_FAULT = OUTGOING_VOTER + 1,
      RECOVERED_LENGTH = COMMITTED_AT_FAULT + 1,
      VIOLATION = RECOVERED_LENGTH + 1,
      HIGH_VIOLATION = VIOLATION + 1,
      WORD_COUNT = HIGH_VIOLATION / 32 + 1,
      STATE_SIZE = 32 * WORD_COUNT;
  static final byte FOLLOWER = 0, CANDIDATE = 1, LEADER = 2, RECOVERING = 3;
  // The values of OWN, of COUNTED and of DECISIONS:
  static final byte BINDING = 1, OFFERED = 2;
  static final byte ALWAYS = 1, AFTER_OWN_SYNC = 2;
  static final byte REVOKED = 1, CLAIMED = 2;

  final Bounds bounds;
  final Mutation mutation;
  int stateCount;
  long holderRecoveryCount;

  ExclusionModel(Bounds bounds, Mutation mutation) {
    this.bounds = bounds;
    this.mutation = mutation;
  }

  static int getOffset(int process) {
    return process * BLOCK_SIZE;
  }

  static int getServer(byte[] state, int process) {
    return process == DUPLICATE ? state[DUPLICATE_OWNER] : process;
  }

  static int getLength(byte[] state, int log) {
    return state[log] == 0 ? 0 : state[log + 1] == 0 ? 1 : state[log + 2] == 0 ? 2 : 3;
  }

  /** Returns 4 times the last entry's term plus its index. */
  static int getPosition(byte[] state, int block) {
    int length = getLength(state, block + LOG);
    return length == 0 ? 0 : 4 * state[block + LOG + length - 1] + length;
  }

  static int getTarget(byte[] state, int block) {
    return 4 * state[block + TARGET_TERM] + state[block + TARGET_INDEX];
  }

  static boolean hasPromotion(byte[] state, int block) {
    return state[PROMOTION_TERM] != 0
        && state[block + LOG + state[PROMOTION_INDEX]] == state[PROMOTION_TERM];
  }

  static boolean hasCommits(byte[] state, int block, int length) {
    return Arrays.equals(
        state, COMMITTED, COMMITTED + length, state, block + LOG, block + LOG + length);
  }

  static int getViolation(byte[] state) {
    return state[HIGH_VIOLATION] == 1 ? 4 : state[VIOLATION];
  }

  /** Server 0 leads term 1. */
  static byte[] createInitialState() {
    byte[] state = new byte[STATE_SIZE];
    for (int server = 0; server <= LEARNER; server++) {
      state[getOffset(server) + TERM] = 1;
      state[getOffset(server) + HAS_VOTED] = 1;
    }
    state[ROLE] = LEADER;
    state[DUPLICATE_OWNER] = state[FAULTY_SERVER] = NOBODY;
    return state;
  }

  static void observeTerm(byte[] state, int block, int term) {
    if (term > state[block + TERM]) {
      state[block + TERM] = (byte) term;
      state[block + HAS_VOTED] = 0;
      if (state[block + ROLE] != RECOVERING) {
        enterRole(state, block, FOLLOWER);
      }
    }
  }

  static void enterRole(byte[] state, int block, byte role) {
    Arrays.fill(state, block + ROLE, block + BLOCK_SIZE, (byte) 0);
    state[block + ROLE] = role;
  }

  static void recordClaim(byte[] state, int block, int server, int incarnation) {
    if (server != LEARNER && incarnation > state[block + CLAIMS + server]) {
      state[block + CLAIMS + server] = (byte) incarnation;
      state[block + COUNTED + server] = 0;
      state[block + ANSWERED + server] = 0;
    }
  }

  static int getIncarnation(byte[] state, int process) {
    return process == DUPLICATE
        ? state[getOffset(DUPLICATE) + CLAIMS + state[DUPLICATE_OWNER]]
        : process == LEARNER ? 0 : state[INCARNATIONS + process];
  }

  static boolean isRefused(byte[] state, int sender, int receiver) {
    return sender != LEARNER
        && getIncarnation(state, sender)
            < state[getOffset(receiver) + CLAIMS + getServer(state, sender)];
  }

  /** Returns the state after both sides have recorded the other's incarnation. */
  static byte[] exchangeClaims(byte[] state, int process, int peer) {
    byte[] next = state.clone();
    recordClaim(next, getOffset(peer), getServer(state, process), getIncarnation(state, process));
    recordClaim(next, getOffset(process), getServer(state, peer), getIncarnation(state, peer));
    return next;
  }

  static void mergeClaims(byte[] state, int process, int peer) {
    for (int server = 0; server < 3; server++) {
      if (server != getServer(state, process)) {
        recordClaim(state, getOffset(process), server, state[getOffset(peer) + CLAIMS + server]);
      }
    }
  }

  /** Returns a bit for the holder of each record that binds {@code process}. */
  static int getHolderMask(byte[] state, int process) {
    int mask = 0;
    for (int id = 0; id < state[RECORD_COUNT]; id++) {
      mask |= state[getOffset(process) + OWN + id] == 0 ? 0 : 1 << state[HOLDERS + id];
    }
    return mask;
  }

  static boolean maySupport(byte[] state, int process, int server) {
    return (getHolderMask(state, process) & ~(1 << server)) == 0;
  }

  /** Returns whether the votes or acknowledgements that {@code process} has counted suffice. */
  static boolean hasQuorum(byte[] state, int process, boolean ignoresHolders) {
    int block = getOffset(process);
    boolean isSynced = state[block + IS_UNSYNCED] == 0;
    int mask = isSynced ? 1 << getServer(state, process) : 0;
    for (int server = 0; server <= LEARNER; server++) {
      byte counted = state[block + COUNTED + server];
      mask |= counted == ALWAYS || (counted == AFTER_OWN_SYNC && isSynced) ? 1 << server : 0;
    }
    int stayingMask = 7 & ~(1 << state[OUTGOING_VOTER]);
    boolean isQuorum =
        hasPromotion(state, block)
            ? Integer.bitCount(mask) >= 3 || (mask & stayingMask) == stayingMask
            : Integer.bitCount(mask & 7) >= 2;
    return isQuorum && (ignoresHolders || (getHolderMask(state, process) & ~mask) == 0);
  }

  void visitSuccessors(byte[] state, Visitor visitor) {
    for (int process = 0; process <= DUPLICATE; process++) {
      if (!isActive(state, process)) {
        continue;
      }
      if (state[getOffset(process) + ROLE] == RECOVERING) {
        visitFinish(state, process, visitor);
      } else {
        visitLocalSteps(state, process, visitor);
        visitLocalRecordSteps(state, process, visitor);
      }
      for (int peer = 0; peer <= DUPLICATE; peer++) {
        if (isActive(state, peer) && getServer(state, peer) != getServer(state, process)) {
          visitExchanges(state, process, peer, visitor);
        }
      }
      if (process < LEARNER) {
        visitFaults(state, process, visitor);
      }
    }
  }

  boolean isActive(byte[] state, int process) {
    return isPresent(state, process)
        && (process != 2
            || !bounds.isThirdVoterAbsent()
            || mutation == Mutation.THIRD_VOTER_MEETS_REPLACED_PROCESS);
  }

  static boolean isPresent(byte[] state, int process) {
    return process == LEARNER
        ? state[PROMOTION_TERM] != 0
        : process != DUPLICATE || state[DUPLICATE_OWNER] != NOBODY;
  }

  void visitLocalSteps(byte[] state, int process, Visitor visitor) {
    int block = getOffset(process);
    int length = getLength(state, block + LOG);
    byte role = state[block + ROLE];
    if (state[block + TERM] < bounds.maxTerm
        && length < bounds.maxLogLength
        && (process != LEARNER || hasPromotion(state, block))) {
      byte[] next = state.clone();
      next[block + TERM]++;
      next[block + HAS_VOTED] = 1;
      enterRole(next, block, CANDIDATE);
      visitor.visitSuccessor(next, Action.CAMPAIGN, process, process);
    }
    boolean wins =
        role == CANDIDATE
            && hasQuorum(state, process, mutation == Mutation.AUTHOR_WINS_WITHOUT_HOLDER);
    if ((wins || role == LEADER) && length < bounds.maxLogLength) {
      byte[] next = state.clone();
      int leaderLog = LEADER_LOGS + 3 * (state[block + TERM] - 1);
      next[VIOLATION] =
          (byte) (wins && (state[block + TERM] == 1 || state[leaderLog] != 0) ? 2 : 0);
      enterRole(next, block, LEADER);
      next[block + LOG + length] = state[block + TERM];
      next[block + IS_UNSYNCED] = 1;
      System.arraycopy(next, block + LOG, next, leaderLog, 3);
      visitPromotions(state, next, process, visitor);
      visitor.visitSuccessor(next, wins ? Action.WIN : Action.APPEND, process, process);
    }
    if (state[block + IS_UNSYNCED] == 1) {
      byte[] next = state.clone();
      next[block + IS_UNSYNCED] = 0;
      visitor.visitSuccessor(next, Action.SYNC, process, process);
      next = state.clone();
      stopProcess(next, block, FOLLOWER);
      visitor.visitSuccessor(next, Action.CRASH, process, process);
    }
    if (role == LEADER
        && hasQuorum(state, process, mutation == Mutation.AUTHOR_COMMITS_WITHOUT_HOLDER)) {
      byte[] next = state.clone();
      for (int index = 0; index < length; index++) {
        byte committedTerm = state[COMMITTED + index];
        next[VIOLATION] |=
            committedTerm != 0 && committedTerm != state[block + LOG + index] ? 1 : 0;
        next[COMMITTED + index] = state[block + LOG + index];
      }
      checkAppliedEntries(next, process);
      visitor.visitSuccessor(next, Action.COMMIT, process, process);
    }
  }

  /** A leader that has committed an entry of its term may make the appended one the promotion. */
  void visitPromotions(byte[] state, byte[] appended, int process, Visitor visitor) {
    int block = getOffset(process);
    int length = getLength(state, block + LOG);
    boolean isServing =
        state[block + ROLE] == LEADER
            && (state[block + TERM] == 1 || hasCommits(state, block, length));
    if (bounds.hasPromotion && state[PROMOTION_TERM] == 0 && isServing) {
      for (byte outgoing = 0; outgoing < 3; outgoing++) {
        byte[] next = appended.clone();
        next[PROMOTION_TERM] = state[block + TERM];
        next[PROMOTION_INDEX] = (byte) length;
        next[OUTGOING_VOTER] = outgoing;
        visitor.visitSuccessor(next, Action.PROMOTE, process, outgoing);
      }
    }
  }

  /** Follows a step in which {@code process} may learn of every commit that its log has. */
  static void checkAppliedEntries(byte[] state, int process) {
    int length = state[RECOVERED_LENGTH];
    if (process == DUPLICATE
        && length > 0
        && length <= getLength(state, COMMITTED)
        && hasCommits(state, getOffset(process), length)) {
      state[HIGH_VIOLATION] = 1;
    }
  }

  void visitLocalRecordSteps(byte[] state, int process, Visitor visitor) {
    int block = getOffset(process);
    for (int id = 0; id < state[RECORD_COUNT]; id++) {
      if (state[block + OWN + id] != 0
          && (state[DECISIONS + id] != CLAIMED
              || mutation == Mutation.WITNESSES_REVOKE_AFTER_A_CLAIM)) {
        byte[] next = state.clone();
        next[DECISIONS + id] = REVOKED;
        next[block + OWN + id] = 0;
        visitor.visitSuccessor(next, Action.REVOKE_AT_WITNESSES, process, process);
      }
      if (state[block + OWN + id] != 0 && mutation == Mutation.OPERATOR_RELEASES_AUTHOR) {
        byte[] next = state.clone();
        next[block + OWN + id] = 0;
        visitor.visitSuccessor(next, Action.TRUST_DISK, process, process);
      }
      if (state[IS_OFFER_IN_FLIGHT + id] == 1 && state[HOLDERS + id] == process) {
        visitStore(state, process, id, visitor);
      }
    }
    int id = state[RECORD_COUNT];
    for (int holder = 0; holder < 3; holder++) {
      // B and C are symmetric, so the first record needs only half of the pairs.
      boolean isSymmetric = id == 0 && (process == 2 || (process == 0 && holder == 2));
      if (id < bounds.recordCount
          && !isSymmetric
          && isActive(state, holder)
          && canRecover(state)
          && process != LEARNER
          && !hasPromotion(state, block)
          && holder != getServer(state, process)
          && maySupport(state, process, holder)) {
        byte[] next = state.clone();
        stopOffers(next, block);
        next[RECORD_COUNT]++;
        next[AUTHORS + id] = (byte) getServer(state, process);
        next[HOLDERS + id] = (byte) holder;
        next[RECORD_TERMS + id] = state[block + TERM];
        next[RECORD_LOG_TERMS + id] = (byte) (getPosition(state, block) / 4);
        next[RECORD_LOG_INDEXES + id] = (byte) (getPosition(state, block) % 4);
        // The offer of a replaced process may be refused, so it is no step of the holder alone.
        next[IS_OFFER_IN_FLIGHT + id] = (byte) (process == DUPLICATE ? 0 : 1);
        next[block + OWN + id] = OFFERED;
        next[block + IS_UNSYNCED] = 0;
        visitor.visitSuccessor(next, Action.CREATE_RECORD, process, holder);
      }
    }
  }

  static void stopOffers(byte[] state, int block) {
    for (int id = 0; id < 2; id++) {
      state[block + OWN + id] = (byte) Math.min(BINDING, state[block + OWN + id]);
    }
  }

  void visitStore(byte[] state, int holder, int id, Visitor visitor) {
    int block = getOffset(holder);
    int position = 4 * state[RECORD_LOG_TERMS + id] + state[RECORD_LOG_INDEXES + id];
    if (state[block + HELD + id] == 1
        || hasPromotion(state, block)
        || (state[block + TERM] < state[RECORD_TERMS + id]
            && mutation != Mutation.HOLDER_IGNORES_TERM)
        || (getPosition(state, block) < position && mutation != Mutation.HOLDER_IGNORES_POSITION)) {
      return;
    }
    byte[] next = state.clone();
    for (int other = 0; other < state[RECORD_COUNT]; other++) {
      if (state[AUTHORS + other] == state[AUTHORS + id]) {
        removeHeldRecord(next, holder, other);
      }
    }
    next[block + HELD + id] = next[WAS_HELD + id] = 1;
    visitor.visitSuccessor(next, Action.STORE_RECORD, holder, holder);
  }

  void removeHeldRecord(byte[] state, int holder, int id) {
    state[getOffset(holder) + HELD + id] = 0;
    state[getOffset(holder) + IS_UNSYNCED] = 0;
    if (mutation != Mutation.OFFER_HAS_NO_TOKEN && state[HOLDERS + id] == holder) {
      state[IS_OFFER_IN_FLIGHT + id] = 0;
    }
  }

  /** Returns whether a recovery is in progress or can still start. */
  boolean canRecover(byte[] state) {
    return state[FAULT_COUNT] < bounds.diskFaultCount
        || state[REBOOT_COUNT] < bounds.rebootCount
        || state[ROLE] == RECOVERING
        || state[getOffset(1) + ROLE] == RECOVERING
        || state[getOffset(2) + ROLE] == RECOVERING;
  }

  static void stopProcess(byte[] state, int block, byte nextRole) {
    if (state[block + IS_UNSYNCED] == 1) {
      state[block + LOG + getLength(state, block + LOG) - 1] = 0;
    }
    stopOffers(state, block);
    enterRole(state, block, nextRole);
  }

  void visitExchanges(byte[] state, int process, int peer, Visitor visitor) {
    boolean isAdmitted = !isRefused(state, process, peer) && !isRefused(state, peer, process);
    byte role = state[getOffset(process) + ROLE];
    if (role == RECOVERING) {
      if (isAdmitted) {
        visitRecoveryExchanges(state, process, peer, visitor);
      }
      return;
    }
    if (isAdmitted || mutation == Mutation.HOLDER_OBEYS_REPLACED_PROCESS) {
      visitUpdates(state, process, peer, visitor);
    }
    int block = getOffset(process);
    if (isAdmitted
        && role != FOLLOWER
        && state[getOffset(peer) + TERM] <= state[block + TERM]
        && state[block + COUNTED + getServer(state, peer)] != ALWAYS
        && (peer != LEARNER || hasPromotion(state, block))) {
      if (role == CANDIDATE) {
        visitVote(state, process, peer, visitor);
      } else if (getPosition(state, block) / 4 == state[block + TERM]) {
        visitReplication(state, process, peer, visitor);
      }
    }
  }

  void visitVote(byte[] state, int process, int peer, Visitor visitor) {
    int block = getOffset(process);
    int peerBlock = getOffset(peer);
    byte[] next = exchangeClaims(state, process, peer);
    observeTerm(next, peerBlock, state[block + TERM]);
    mergeClaims(next, process, peer);
    if (next[peerBlock + ROLE] != RECOVERING
        && next[peerBlock + HAS_VOTED] == 0
        && getPosition(next, block) >= getPosition(next, peerBlock)
        && (maySupport(state, peer, getServer(state, process))
            || mutation == Mutation.AUTHOR_VOTES_FOR_ANYBODY)) {
      next[peerBlock + HAS_VOTED] = 1;
      next[block + COUNTED + getServer(state, peer)] = ALWAYS;
    }
    visitor.visitSuccessor(next, Action.VOTE, process, peer);
  }

  void visitReplication(byte[] state, int process, int peer, Visitor visitor) {
    int block = getOffset(process);
    int peerBlock = getOffset(peer);
    byte[] next = exchangeClaims(state, process, peer);
    observeTerm(next, peerBlock, state[block + TERM]);
    boolean isRecovering = next[peerBlock + ROLE] == RECOVERING;
    boolean isSupported =
        maySupport(state, peer, getServer(state, process))
            || mutation == Mutation.AUTHOR_ACKNOWLEDGES_TO_ANYBODY;
    if (isRecovering || isSupported || mutation == Mutation.AUTHOR_TAKES_ENTRIES_FROM_ANYBODY) {
      mergeClaims(next, peer, process);
      next[peerBlock + HAS_VOTED] = 1;
      if (!isRecovering) {
        enterRole(next, peerBlock, FOLLOWER);
      }
      visitSnapshot(next, process, peer, visitor);
      System.arraycopy(state, block + LOG, next, peerBlock + LOG, 3);
      checkAppliedEntries(next, peer);
    }
    if (isSupported && !isRecovering) {
      boolean needsSync =
          getHolderMask(state, peer) != 0
              && mutation != Mutation.ACKNOWLEDGEMENT_NEEDS_NO_LEADER_SYNC;
      next[block + COUNTED + getServer(state, peer)] = needsSync ? AFTER_OWN_SYNC : ALWAYS;
    }
    visitor.visitSuccessor(next, Action.REPLICATE, process, peer);
  }

  /** A snapshot replaces a log that lacks its last entry, even by a less up-to-date one. */
  void visitSnapshot(byte[] state, int process, int peer, Visitor visitor) {
    for (int length = 1; bounds.hasSnapshots && length <= getLength(state, COMMITTED); length++) {
      if (hasCommits(state, getOffset(process), length)
          && !hasCommits(state, getOffset(peer), length)) {
        byte[] next = state.clone();
        Arrays.fill(next, getOffset(peer) + LOG, getOffset(peer) + LOG + 3, (byte) 0);
        System.arraycopy(state, COMMITTED, next, getOffset(peer) + LOG, length);
        checkAppliedEntries(next, peer);
        visitor.visitSuccessor(next, Action.SNAPSHOT, process, peer);
      }
    }
  }

  /** An author offers or revokes a record at {@code peer}. */
  void visitUpdates(byte[] state, int process, int peer, Visitor visitor) {
    int block = getOffset(process);
    for (int id = 0; id < state[RECORD_COUNT]; id++) {
      if (state[block + OWN + id] == 0
          || state[HOLDERS + id] != getServer(state, peer)
          || state[getOffset(peer) + ROLE] == RECOVERING) {
        continue;
      }
      byte[] next = exchangeClaims(state, process, peer);
      if (state[block + OWN + id] == OFFERED) {
        visitStore(next, peer, id, visitor);
      }
      next[block + OWN + id] = BINDING;
      removeHeldRecord(next, peer, id);
      visitor.visitSuccessor(next.clone(), Action.REVOKE_WITHOUT_REPLY, process, peer);
      next[block + OWN + id] = 0;
      visitor.visitSuccessor(next, Action.REVOKE, process, peer);
    }
  }

  static boolean haveAllAnswered(byte[] state, int process, int roundCount) {
    for (int server = 0; server <= LEARNER; server++) {
      if (server != process
          && isPresent(state, server)
          && state[getOffset(process) + ANSWERED + server] < roundCount) {
        return false;
      }
    }
    return true;
  }

  void visitRecoveryExchanges(byte[] state, int process, int peer, Visitor visitor) {
    int block = getOffset(process);
    int peerBlock = getOffset(peer);
    int peerServer = getServer(state, peer);
    int peerPosition = getPosition(state, peerBlock);
    byte[] next = exchangeClaims(state, process, peer);
    int answerCount = next[block + ANSWERED + peerServer];
    next[peerBlock + IS_UNSYNCED] = 0;
    observeTerm(next, block, state[peerBlock + TERM]);
    if (answerCount > 0 && peerPosition > getPosition(state, block)) {
      byte[] caughtUp = next.clone();
      System.arraycopy(state, peerBlock + LOG, caughtUp, block + LOG, 3);
      visitor.visitSuccessor(caughtUp, Action.CATCH_UP, process, peer);
    }
    // The second round starts once all members have recorded the claim.
    if (answerCount == 2 || (answerCount == 1 && !haveAllAnswered(state, process, 1))) {
      return;
    }
    mergeClaims(next, process, peer);
    next[block + ANSWERED + peerServer]++;
    int target = Math.max(getTarget(state, block), peerPosition);
    next[block + TARGET_TERM] = (byte) (target / 4);
    next[block + TARGET_INDEX] = (byte) (target % 4);
    for (int id = 0; id < state[RECORD_COUNT]; id++) {
      if (state[AUTHORS + id] == process && state[HOLDERS + id] == peerServer) {
        boolean isHeld = state[peerBlock + HELD + id] == 1;
        next[IS_OFFER_IN_FLIGHT + id] &= peer == DUPLICATE ? 1 : 0;
        next[block + IS_USABLE + id] = (byte) (isHeld && !hasPromotion(state, peerBlock) ? 1 : 0);
        if (isHeld && mutation != Mutation.AUTHOR_DOES_NOT_ADOPT) {
          next[block + OWN + id] = BINDING;
        }
      } else if (state[AUTHORS + id] == peerServer && state[HOLDERS + id] == process) {
        next[block + MUST_REVOKE + id] = (byte) (state[peerBlock + OWN + id] == 0 ? 0 : 1);
      }
    }
    visitor.visitSuccessor(next, Action.ASK, process, peer);
  }

  void visitFinish(byte[] state, int process, Visitor visitor) {
    int block = getOffset(process);
    if (getPosition(state, block) < getTarget(state, block)) {
      return;
    }
    if (haveAllAnswered(state, process, 2)
        || (mutation == Mutation.RECOVERY_NEEDS_NO_RECORD
            && state[block + ANSWERED + (process + 1) % 3] > 0)) {
      finishRecovery(state.clone(), process, visitor);
      return;
    }
    for (int id = 0; id < state[RECORD_COUNT]; id++) {
      if (state[block + IS_USABLE + id] == 1
          && (state[DECISIONS + id] != REVOKED || mutation == Mutation.WITNESSES_ARE_NOT_ASKED)) {
        byte[] next = state.clone();
        int other = 1 - id;
        if (state[block + MUST_REVOKE + other] == 1
            && state[AUTHORS + other] == state[HOLDERS + id]
            && mutation != Mutation.RECORD_OF_THE_HOLDER_IS_NOT_REVOKED) {
          if (state[DECISIONS + other] == CLAIMED) {
            continue;
          }
          next[DECISIONS + other] = REVOKED;
        }
        holderRecoveryCount++;
        next[DECISIONS + id] = CLAIMED;
        finishRecovery(next, process, visitor);
      }
    }
  }

  void finishRecovery(byte[] next, int process, Visitor visitor) {
    int block = getOffset(process);
    next[block + HAS_VOTED] = 1;
    enterRole(next, block, FOLLOWER);
    if (next[FAULTY_SERVER] == process) {
      next[VIOLATION] = (byte) (hasCommits(next, block, next[COMMITTED_AT_FAULT]) ? 0 : 3);
      next[COMMITTED_AT_FAULT] = 0;
      next[FAULTY_SERVER] = NOBODY;
      // The field holds the length plus one, so that 0 means no recovery.
      if (next[DUPLICATE_OWNER] == process) {
        next[RECOVERED_LENGTH] = (byte) (getLength(next, block + LOG) + 1);
      }
    }
    visitor.visitSuccessor(next, Action.FINISH_RECOVERY, process, process);
  }

  void visitFaults(byte[] state, int server, Visitor visitor) {
    int block = getOffset(server);
    if (state[REBOOT_COUNT] < bounds.rebootCount) {
      byte[] next = state.clone();
      next[REBOOT_COUNT]++;
      next[INCARNATIONS + server]++;
      stopProcess(next, block, RECOVERING);
      for (int id = 0; id < state[RECORD_COUNT]; id++) {
        removeHeldRecord(next, server, id);
      }
      visitor.visitSuccessor(next, Action.REBOOT, server, server);
    }
    if (state[FAULT_COUNT] == bounds.diskFaultCount
        || (state[FAULTY_SERVER] != NOBODY && mutation != Mutation.TWO_DISKS_ARE_OLD_AT_ONCE)) {
      return;
    }
    byte[] empty = state.clone();
    if (bounds.hasDuplicate && state[FAULT_COUNT] == 0) {
      empty[DUPLICATE_OWNER] = (byte) server;
      System.arraycopy(state, block, empty, getOffset(DUPLICATE), BLOCK_SIZE);
      empty[getOffset(DUPLICATE) + CLAIMS + server] = state[INCARNATIONS + server];
      if (state[block + ROLE] == RECOVERING) {
        return;
      }
    }
    Arrays.fill(empty, block, block + BLOCK_SIZE, (byte) 0);
    empty[block + ROLE] = RECOVERING;
    empty[FAULT_COUNT]++;
    empty[FAULTY_SERVER] = (byte) server;
    empty[COMMITTED_AT_FAULT] = (byte) getLength(state, COMMITTED);
    empty[INCARNATIONS + server]++;
    for (int term = 1; term <= Math.max(1, state[block + TERM]); term++) {
      for (int logTerm = 1; logTerm <= term; logTerm++) {
        int leaderLog = LEADER_LOGS + 3 * (logTerm - 1);
        for (int length = logTerm == 1 ? 0 : 1; length <= getLength(state, leaderLog); length++) {
          byte[] image = empty.clone();
          image[block + TERM] = (byte) term;
          System.arraycopy(state, leaderLog, image, block + LOG, length);
          visitImages(image, server, 0, visitor);
        }
      }
    }
  }

  /** Visits {@code image} with each subset of the server's earlier records from {@code id} on. */
  void visitImages(byte[] image, int server, int id, Visitor visitor) {
    if (id == image[RECORD_COUNT]) {
      visitor.visitSuccessor(image.clone(), Action.RESTORE_DISK, server, server);
      return;
    }
    visitImages(image, server, id + 1, visitor);
    boolean isAuthor = image[AUTHORS + id] == server;
    if (isAuthor
        || (image[HOLDERS + id] == server
            && image[WAS_HELD + id] == 1
            && mutation == Mutation.RECOVERING_HOLDER_KEEPS_RECORDS)) {
      byte[] next = image.clone();
      next[getOffset(server) + (isAuthor ? OWN : HELD) + id] = 1;
      visitImages(next, server, id + 1, visitor);
    }
  }

  /** Resets the fields that no later step reads, such as incarnations that can refuse nothing. */
  void normalizeState(byte[] state) {
    if (mutation != Mutation.RECOVERING_HOLDER_KEEPS_RECORDS) {
      state[WAS_HELD] = state[WAS_HELD + 1] = 0;
    }
    if (state[FAULT_COUNT] == bounds.diskFaultCount) {
      for (int field = 0; field < 9; field++) {
        boolean showsLeader = field % 3 == 0 && field > 0 && state[LEADER_LOGS + field] > 0;
        state[LEADER_LOGS + field] = (byte) (showsLeader ? 1 : 0);
      }
    }
    for (int id = 0; id < state[RECORD_COUNT]; id++) {
      if (state[IS_OFFER_IN_FLIGHT + id] == 0
          && state[getOffset(state[AUTHORS + id]) + OWN + id] != OFFERED
          && state[getOffset(DUPLICATE) + OWN + id] != OFFERED) {
        state[RECORD_TERMS + id] =
            state[RECORD_LOG_TERMS + id] = state[RECORD_LOG_INDEXES + id] = 0;
      }
    }
    for (int server = 0; server < 3; server++) {
      boolean isNeeded = state[INCARNATIONS + server] == 0 || state[DUPLICATE_OWNER] == server;
      for (int process = 0; process <= DUPLICATE && !isNeeded; process++) {
        int block = getOffset(process);
        isNeeded =
            state[block + COUNTED + server] != 0
                && state[block + CLAIMS + server] < state[INCARNATIONS + server];
      }
      for (int process = 0; process <= DUPLICATE && !isNeeded; process++) {
        state[getOffset(process) + CLAIMS + server] = 0;
        state[INCARNATIONS + server] = 0;
      }
    }
  }

  /** A breadth-first search. It identifies states by a hash of 64 bits. */
  final class Search implements Visitor {
    final long[] words = new long[WORD_COUNT];
    long[] hashes = new long[1 << 16];
    int[] parents = new int[1 << 12];
    short[] ordinals = new short[1 << 12];
    long[] queue = new long[WORD_COUNT << 12];
    int queueLength;
    int parentIndex;
    int ordinal;
    int goalIndex = -1;

    /** Returns the shortest trace to a violation, or null. */
    List<String> findTrace(byte[] initial) {
      stateCount = 0;
      visitSuccessor(initial, Action.SYNC, DUPLICATE, DUPLICATE);
      byte[] state = new byte[STATE_SIZE];
      while (queueLength > 0 && goalIndex < 0) {
        long[] level = queue;
        int levelLength = queueLength;
        queue = new long[WORD_COUNT << 12];
        queueLength = 0;
        for (int start = 0; start < levelLength && goalIndex < 0; start += WORD_COUNT) {
          for (int part = 0; part < 4 * WORD_COUNT; part++) {
            long fields = level[start + part / 4] >>> 2 * (part % 4) & 0x0303030303030303L;
            ByteBuffer.wrap(state).putLong(8 * part, fields);
          }
          ordinal = 0;
          visitSuccessors(state, this);
          parentIndex++;
        }
      }
      return goalIndex < 0 ? null : replayTrace(initial);
    }

    @Override
    public void visitSuccessor(byte[] state, Action action, int process, int peer) {
      ordinal++;
      normalizeState(state);
      long hash = 0;
      for (int index = 0; index < WORD_COUNT; index++) {
        long word = 0;
        for (int part = 0; part < 4; part++) {
          word |= ByteBuffer.wrap(state).getLong(32 * index + 8 * part) << 2 * part;
        }
        words[index] = word;
        hash = (hash ^ word) * 0x9E3779B97F4A7C15L;
        hash = (hash ^ hash >>> 32) * 0xBF58476D1CE4E5B9L;
        hash ^= hash >>> 29;
      }
      if (!addHash(hashes, hash | 1)) {
        return;
      }
      growArrays();
      parents[stateCount] = parentIndex;
      ordinals[stateCount] = (short) ordinal;
      goalIndex = goalIndex < 0 && getViolation(state) != 0 ? stateCount : goalIndex;
      stateCount++;
      System.arraycopy(words, 0, queue, queueLength, WORD_COUNT);
      queueLength += WORD_COUNT;
    }

    boolean addHash(long[] table, long hash) {
      int index = (int) (hash >>> 33) & table.length - 1;
      while (table[index] != 0 && table[index] != hash) {
        index = index + 1 & table.length - 1;
      }
      boolean isNew = table[index] == 0;
      table[index] = hash;
      return isNew;
    }

    void growArrays() {
      if (stateCount == parents.length) {
        parents = Arrays.copyOf(parents, stateCount * 3 / 2);
        ordinals = Arrays.copyOf(ordinals, stateCount * 3 / 2);
      }
      if (queueLength + WORD_COUNT > queue.length) {
        queue = Arrays.copyOf(queue, queue.length * 3 / 2);
      }
      if (stateCount > hashes.length / 4 * 3) {
        long[] larger = new long[2 * hashes.length];
        Arrays.stream(hashes).filter(hash -> hash != 0).forEach(hash -> addHash(larger, hash));
        hashes = larger;
      }
    }

    List<String> replayTrace(byte[] initial) {
      List<Integer> path = new ArrayList<>();
      for (int index = goalIndex; index != 0; index = parents[index]) {
        path.add((int) ordinals[index]);
      }
      Collections.reverse(path);
      List<String> steps = new ArrayList<>();
      byte[] state = initial;
      for (int stepOrdinal : path) {
        List<byte[]> successors = new ArrayList<>();
        visitSuccessors(
            state,
            (next, action, process, peer) -> {
              successors.add(next);
              if (successors.size() == stepOrdinal) {
                steps.add(formatStep(action, process, peer));
              }
            });
        state = successors.get(stepOrdinal - 1);
        normalizeState(state);
      }
      steps.add("=> " + VIOLATIONS.get(getViolation(state)));
      return steps;
    }
  }

  static String formatStep(Action action, int process, int peer) {
    return "ABCLD".charAt(process)
        + "."
        + action.name().toLowerCase()
        + (peer == process ? "" : "(" + "ABCLD".charAt(peer) + ")");
  }

  /** Returns whether the result is the expected one: a violation exactly with a mutation. */
  static boolean checkSafety(Bounds bounds, Mutation mutation) {
    ExclusionModel model = new ExclusionModel(bounds, mutation);
    List<String> trace = model.new Search().findTrace(createInitialState());
    System.out.printf(
        "%s %s%n  %,d states; %s%n",
        mutation,
        bounds,
        model.stateCount,
        trace == null
            ? String.format("SAFE, with %,d recoveries from a holder", model.holderRecoveryCount)
            : String.join(" ", trace));
    return (trace == null) == (mutation == Mutation.NONE);
  }

  /** An argument such as {@code 2,2,1,0,1,0,0,1} lists the components of one {@link Bounds}. */
  public static void main(String[] arguments) {
    boolean isExpected = true;
    for (String argument : arguments) {
      if (argument.equals("rules")) {
        for (Mutation mutation : Mutation.values()) {
          isExpected &= mutation == Mutation.NONE || checkSafety(mutation.bounds, mutation);
        }
      } else if (Character.isUpperCase(argument.charAt(0))) {
        Mutation mutation = Mutation.valueOf(argument);
        isExpected &= checkSafety(mutation.bounds, mutation);
      } else {
        int[] values = Arrays.stream(argument.split(",")).mapToInt(Integer::parseInt).toArray();
        Bounds bounds =
            new Bounds(
                values[0],
                values[1],
                values[2],
                values[3],
                values[4],
                values[5] == 1,
                values[6] == 1,
                values[7] == 1);
        isExpected &= checkSafety(bounds, Mutation.NONE);
      }
    }
    System.exit(isExpected ? 0 : 1);
  }
}
