# Keys of the tools

## Problem

`bench --connect` loaded `{customer:7}:balance`, the README's own example key, over whatever a cluster held. Its
scenarios locked or wrote `cycle:`, `dense:`, `hot-key:`, `interfaces:` and `{bench:` keys. A warning in the docs was
the only protection.

## Options

| Option | Verdict |
|---|---|
| Refuse any cluster that is not empty | It rules out `--skip-load`, a second machine, and measuring beside real data. |
| A random prefix per load | Safe without a check, but each run leaves another million accounts, and `--skip-load` needs a pointer to the last one. |
| Check each value before overwriting it | A user's balance is a decimal like the benchmark's, so it cannot tell them apart. |
| A fixed prefix, claimed with a marker key | Chosen. |

The first run scans the prefix and writes the marker only if it is empty. It reads the marker again under a lock after
the scan, because another machine of the same run may have started to load meanwhile. A key that someone writes under
the prefix after the marker exists is not noticed; the marker's value says so.

The prefix is outside the hash tag: `_bench:{customer:7}:b`. Every account therefore keeps its slot, and the hot
merchants stay on the shards where earlier measurements had them. Balance and record keys are one byte longer.

The Python checks need no marker, since each run has a prefix with 64 random bits. Their `--shared-key`, which locks
the key, accepts only the benchmark's keys.
