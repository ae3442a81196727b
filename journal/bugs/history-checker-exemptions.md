# The history checkers exempted two bugs

**Found by** a model that read the checkers. They accepted a pipelined `LOCK_TIMEOUT` without a wait, and a token for a used
idempotency key. They also inferred a counter's merge from the timing of restripes.

**Fix.** Both are violations now, and the metric `counters_merges_total` counts merges. The first version looked that metric
up without its prefix, so a run with ten merges failed.

**Tests.** `checker.py --plant` and `replay_plants.py` in checks/bugs/history/checker have a case for each of the two.
