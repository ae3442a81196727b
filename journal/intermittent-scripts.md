# Scripts that failed again after their fixes

Runs of all scripts in `checks/bugs` showed these. None is traced, so each is an expected failure.

| Script | Failure | Guess |
|---|---|---|
| `deadlock/many-pairs-storm` | 942,774 shortcuts, and an unrelated payment took 4.4 s, in one of two runs | The fix bounds the storm only in part. |
