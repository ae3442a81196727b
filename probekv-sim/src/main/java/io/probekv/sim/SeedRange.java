package io.probekv.sim;

/**
 * The seeds that run each optional scenario. A seed is in several ranges at once. A new scenario
 * gets a range of its own, so that every other seed keeps its run.
 */
public enum SeedRange {
  SHARD_SEQUENCES(-1, "negative", "Fault sequences around one shard"),
  OVERLOAD(2, "2 modulo 3", "Slow CPUs and random flow settings"),
  REFUSED_CONNECTIONS(0, "0 modulo 4", "Blocked links refuse connections"),
  UNSYNCHRONIZED_CLOCKS(4, "4 to 7 modulo 8", "No clock synchronization"),
  STRIPES(8, "8 to 15 modulo 16", "Counters gain and lose stripes"),
  FORCED_WAITS(150_000, "150000 to 199999 modulo 250000", "Uncontended lock requests wait"),
  ATTEMPTS(250_000, "250000 to 499999 modulo 10^6, positive", "Faults between a commit's attempts"),
  FEED(500_000, "500000 to 749999 modulo 10^6", "Change feed, backup and slow scans"),
  TIMESTAMPS(750_000, "750000 to 999999 modulo 10^6, positive", "Clock steps and late TTL changes"),
  OUTAGES(50_000_000_000L, "5*10^10 up to 10^11, also raft", "Reboots during an outage"),

  NAMED_SNAPSHOTS(
      10_000_000_000L, "10^10 up to 2*10^10, of either sign", "Named snapshots, with the feed"),
  SLOW_COORDINATORS(100_000_000_000L, "10^11 up to 2*10^11", "Slow coordinators, with stripes"),
  REPEATS(200_000_000_000L, "2*10^11 up to 4*10^11", "Repeated payments with short record TTLs"),
  FALSE_SUSPICIONS(400_000_000_000L, "4*10^11 up to 5*10^11", "Failure detectors suspect too soon"),
  ACCEPTED_LOSS(500_000_000_000L, "5*10^11 up to 10^12", "An accepted loss of data"),
  INTERRUPTED_LOSS(900_000_000_000L, "9*10^11 up to 10^12", "Servers fail around the acceptance"),
  EARLY_RELEASE(1_000_000_000_000L, "from 10^12, of either sign", "Chains of early lock release"),
  RAFT_MOVES(-1, "raft: negative", "Long absences during splits and moves"),
  RAFT_POWER_LOSS(10_000, "raft: from 10000", "All servers lose power at once"),
  RAFT_IDENTITY_FAULTS(20_000, "raft: from 20000", "Duplicate processes"),
  RAFT_QUORUM_LOSS(20_001, "raft: from 20000, 1 modulo 4", "A quorum loses its disks"),
  RAFT_QUIESCENCE(500_000, "raft: 500000 to 999999 modulo 10^6", "Faults while groups are idle"),
  RAFT_LOST_ACKNOWLEDGEMENTS(1_000_000, "raft: from 10^6", "An old disk beside an unsynced leader");

  private final long firstSeed;
  private final String seeds;
  private final String scenario;

  SeedRange(long firstSeed, String seeds, String scenario) {
    this.firstSeed = firstSeed;
    this.seeds = seeds;
    this.scenario = scenario;
  }

  /** Returns the range's smallest seed that is not negative, or -1 if it has none. */
  public long getFirstSeed() {
    return firstSeed;
  }

  public boolean containsSeed(long seed) {
    long quarterStart = Math.floorMod(seed, 1_000_000L) / 250_000 * 250_000;
    return switch (this) {
      case SHARD_SEQUENCES, RAFT_MOVES -> seed < 0;
      case OVERLOAD -> Math.floorMod(seed, 3) == firstSeed;
      case REFUSED_CONNECTIONS -> seed % 4 == firstSeed;
      case UNSYNCHRONIZED_CLOCKS -> Math.floorMod(seed, 8) >= firstSeed;
      case STRIPES -> Math.floorMod(seed, 16) >= firstSeed || SLOW_COORDINATORS.containsSeed(seed);
      case ATTEMPTS, TIMESTAMPS -> seed > 0 && quarterStart == firstSeed;
      case FORCED_WAITS -> Math.floorMod(seed, 250_000L) / 50_000 * 50_000 == firstSeed;
      case OUTAGES, SLOW_COORDINATORS, REPEATS -> seed / firstSeed == 1;

      case FEED -> quarterStart == firstSeed || NAMED_SNAPSHOTS.containsSeed(seed);
      case NAMED_SNAPSHOTS -> Math.abs(seed / firstSeed) == 1;
      case FALSE_SUSPICIONS -> seed >= firstSeed && seed < ACCEPTED_LOSS.firstSeed;
      case ACCEPTED_LOSS, INTERRUPTED_LOSS -> seed >= firstSeed && seed < EARLY_RELEASE.firstSeed;
      case EARLY_RELEASE -> seed >= firstSeed || seed <= -firstSeed;
      case RAFT_POWER_LOSS, RAFT_IDENTITY_FAULTS, RAFT_LOST_ACKNOWLEDGEMENTS -> seed >= firstSeed;
      case RAFT_QUIESCENCE -> seed > 0 && quarterStart >= firstSeed;
      case RAFT_QUORUM_LOSS -> seed >= firstSeed && seed % 4 == 1;
    };
  }

  public String formatHelpLine() {
    return String.format("  %-39s %s", seeds, scenario);
  }
}
