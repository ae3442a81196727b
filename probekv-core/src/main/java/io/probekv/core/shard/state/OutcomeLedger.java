package io.probekv.core.shard.state;

import io.probekv.core.collection.HashIndex;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.protocol.wire.Codec;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The commits that another participant or a coordinator may still ask about.
 *
 * <p>Commits are kept in arrays, one per checkpoint, which are stored and forgotten whole. One is
 * indexed only when a resent prepare or a recovery query searches it.
 */
final class OutcomeLedger {
  static final long NOT_FOUND = 0;

  private static final String DIRECTORY = ShardMetadata.DIRECTORY + "/outcomes";
  private static final int FIELDS_PER_COMMIT = 3;
  private static final int MAX_UNINDEXED_COMMITS = 1000;
  private static final Codec<Chunk> CODEC = Codec.of(Chunk.class);

  /**
   * {@code commits} has an incarnation, a start timestamp and the commit timestamp's offset from
   * it, per commit.
   */
  private record Chunk(
      long number,
      long minStartTimestamp,
      long maxStartTimestamp,
      int[] participants,
      long[] commits) {}

  private final int shardId;
  private final List<Chunk> chunks = new ArrayList<>();
  private final LongArrayList forgottenChunkNumbers = new LongArrayList();
  private final LongArrayList openCommits = new LongArrayList();
  private final IntOpenHashSet openParticipants = new IntOpenHashSet();

  /**
   * By incarnation. A coordinator's start timestamps increase, so a new prepare needs no search.
   */
  private final Long2LongOpenHashMap newestStartTimestamps = new Long2LongOpenHashMap();

  /**
   * By chunk number, for the chunks that were searched: the offsets of its commits' start
   * timestamps. Building one takes linear time, and so does not stall the loop as a sort would.
   */
  private final Map<Long, HashIndex> indexesByChunk = new HashMap<>();

  /** The start timestamps below {@link #forgottenTimestamp} that were unresolved in every round. */
  private LongOpenHashSet exemptStartTimestamps;

  private long forgottenTimestamp;
  private long nextChunkNumber;
  private long firstUnwrittenChunkNumber;

  OutcomeLedger(Store store, int shardId, long forgottenTimestamp, List<Long> exemptTimestamps) {
    exemptStartTimestamps = new LongOpenHashSet(exemptTimestamps);
    this.shardId = shardId;
    this.forgottenTimestamp = forgottenTimestamp;
    try (StoreView view = store.openView()) {
      view.scan(
          StoreKeys.getMetadataRange(shardId, DIRECTORY),
          (key, value) -> chunks.add(CODEC.decode(value)));
    }
    for (Chunk chunk : chunks) {
      nextChunkNumber = Math.max(nextChunkNumber, chunk.number() + 1);
      for (int i = 0; i < chunk.commits().length; i += FIELDS_PER_COMMIT) {
        recordStartTimestamp(chunk.commits()[i], chunk.commits()[i + 1]);
      }
    }
    firstUnwrittenChunkNumber = nextChunkNumber;
  }

  /** Returns the start timestamp below which a commit may have been forgotten. */
  long getForgottenTimestamp() {
    return forgottenTimestamp;
  }

  boolean mayHaveForgotten(long startTimestamp) {
    return startTimestamp < forgottenTimestamp && !exemptStartTimestamps.contains(startTimestamp);
  }

  List<Long> listExemptStartTimestamps() {
    return exemptStartTimestamps.longStream().sorted().boxed().toList();
  }

  long countCommits() {
    return (openCommits.size() + chunks.stream().mapToLong(chunk -> chunk.commits().length).sum())
        / FIELDS_PER_COMMIT;
  }

  void addCommit(ShardCommand.Prepare prepare, long commitTimestamp) {
    openCommits.add(prepare.txnId().incarnation());
    openCommits.add(prepare.startTimestamp());
    openCommits.add(commitTimestamp - prepare.startTimestamp());
    for (int participant : prepare.participants()) {
      openParticipants.add(participant);
    }
    recordStartTimestamp(prepare.txnId().incarnation(), prepare.startTimestamp());
  }

  /** Returns the commit timestamp of a transaction, or {@link #NOT_FOUND}. */
  long findCommit(long incarnation, long startTimestamp) {
    if (startTimestamp >= forgottenTimestamp
        && startTimestamp > newestStartTimestamps.get(incarnation)) {
      return NOT_FOUND;
    }
    if (openCommits.size() > MAX_UNINDEXED_COMMITS * FIELDS_PER_COMMIT) {
      sealChunk();
    }
    long found =
        searchCommits(openCommits.elements(), openCommits.size(), incarnation, startTimestamp);
    for (Chunk chunk : chunks) {
      if (found == NOT_FOUND
          && startTimestamp >= chunk.minStartTimestamp()
          && startTimestamp <= chunk.maxStartTimestamp()) {
        found = searchChunk(chunk, incarnation, startTimestamp);
      }
    }
    return found;
  }

  /**
   * Returns the shards that must report before the commits before {@code timestamp} can be
   * forgotten.
   */
  IntOpenHashSet collectParticipants(long timestamp) {
    IntOpenHashSet participants = new IntOpenHashSet(openParticipants);
    for (Chunk chunk : chunks) {
      if (chunk.minStartTimestamp() < timestamp) {
        participants.addAll(IntArrayList.wrap(chunk.participants()));
      }
    }
    return participants;
  }

  void forgetCommits(ShardCommand.Forget command) {
    sealChunk();
    exemptStartTimestamps =
        LongOpenHashSet.toSet(
            Arrays.stream(command.unresolvedStartTimestamps())
                .filter(timestamp -> !mayHaveForgotten(timestamp)));
    forgottenTimestamp = Math.max(forgottenTimestamp, command.timestamp());
    newestStartTimestamps.values().removeIf((long timestamp) -> timestamp < forgottenTimestamp);
    IntOpenHashSet unresponsive = new IntOpenHashSet(command.unresponsiveShardIds());
    LongOpenHashSet unresolved = new LongOpenHashSet(command.unresolvedStartTimestamps());
    for (Iterator<Chunk> iterator = chunks.iterator(); iterator.hasNext(); ) {
      Chunk chunk = iterator.next();
      if (chunk.maxStartTimestamp() < command.timestamp()
          && Arrays.stream(chunk.participants()).noneMatch(unresponsive::contains)
          && (unresolved.isEmpty()
              || streamStartTimestamps(chunk.commits()).noneMatch(unresolved::contains))) {
        iterator.remove();
        indexesByChunk.remove(chunk.number());
        forgottenChunkNumbers.add(chunk.number());
      }
    }
  }

  /** Returns the changes since the last checkpoint. */
  StoreBatch takeCheckpoint() {
    sealChunk();
    List<Chunk> added =
        chunks.stream().filter(chunk -> chunk.number() >= firstUnwrittenChunkNumber).toList();
    long[] removed = forgottenChunkNumbers.toLongArray();
    firstUnwrittenChunkNumber = nextChunkNumber;
    forgottenChunkNumbers.clear();
    return writer -> {
      added.forEach(
          chunk ->
              writer.put(getStoreKey(chunk.number()), CODEC.encode(chunk, estimateBytes(chunk))));
      Arrays.stream(removed).forEach(number -> writer.delete(getStoreKey(number)));
    };
  }

  private long searchChunk(Chunk chunk, long incarnation, long startTimestamp) {
    long[] commits = chunk.commits();
    HashIndex index = indexesByChunk.computeIfAbsent(chunk.number(), unused -> buildIndex(commits));
    int hash = Long.hashCode(startTimestamp);
    for (int i = index.findFirst(hash); i >= 0; i = index.findNext(hash, i)) {
      int offset = index.getId(i);
      if (commits[offset] == startTimestamp && commits[offset - 1] == incarnation) {
        return startTimestamp + commits[offset + 1];
      }
    }
    return NOT_FOUND;
  }

  private static HashIndex buildIndex(long[] commits) {
    HashIndex index = new HashIndex(commits.length / FIELDS_PER_COMMIT * 3 / 2 + 1, 1);
    for (int offset = 1; offset < commits.length; offset += FIELDS_PER_COMMIT) {
      index.addEntry(Long.hashCode(commits[offset]), offset);
    }
    return index;
  }

  private void sealChunk() {
    if (openCommits.isEmpty()) {
      return;
    }
    long[] commits = openCommits.toLongArray();
    LongSummaryStatistics range = streamStartTimestamps(commits).summaryStatistics();
    chunks.add(
        new Chunk(
            nextChunkNumber++,
            range.getMin(),
            range.getMax(),
            openParticipants.toIntArray(),
            commits));
    openCommits.clear();
    openParticipants.clear();
  }

  private void recordStartTimestamp(long incarnation, long startTimestamp) {
    newestStartTimestamps.mergeLong(incarnation, startTimestamp, Math::max);
  }

  /** A commit has two varints of up to 10 bytes, and usually one of 2. */
  private static int estimateBytes(Chunk chunk) {
    return 128 + chunk.commits().length / FIELDS_PER_COMMIT * 22;
  }

  private byte[] getStoreKey(long chunkNumber) {
    return StoreKeys.encodeMetadataKey(shardId, DIRECTORY + "/" + chunkNumber);
  }

  private static LongStream streamStartTimestamps(long[] commits) {
    return IntStream.range(0, commits.length / FIELDS_PER_COMMIT)
        .mapToLong(i -> commits[i * FIELDS_PER_COMMIT + 1]);
  }

  private static long searchCommits(
      long[] commits, int length, long incarnation, long startTimestamp) {
    for (int i = 0; i < length; i += FIELDS_PER_COMMIT) {
      if (commits[i + 1] == startTimestamp && commits[i] == incarnation) {
        return startTimestamp + commits[i + 2];
      }
    }
    return NOT_FOUND;
  }
}
