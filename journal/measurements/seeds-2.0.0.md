# 22,798 of 22,800 new seeds passed after the fixes of lost commits and wrong answers

The seeds ran in four equal rounds, at `2ac0786e`, `73707bfc`, `95bcf05c` and `9baa4514`. The last two have the same product code, with every fix.
Each round covered all ranges of `bin/simulate --help`, with seeds that no earlier run had used.

| Simulation | Passed | Failure |
|---|---|---|
| Whole cluster under faults | 19,999 of 20,000 | [A healthy server exits once](../bugs/removed-voter-fences-successor.md). It is open. |
| `raft` | 2,199 of 2,200 | [The schedule lost two disks of one group](../bugs/second-disk-fault-beside-duplicate.md). The schedule is corrected. |
| `restarts` | 600 of 600 | |

No seed lost a commit or gave a wrong answer. Independent model testers found two double payments and one loss of data that no seed had shown:
see the checks of [payments](independent-check-of-payments.md) and [recovery](independent-check-of-recovery.md). All three are fixed.
