# A new placement leader reversed the move that had made it leader

**Symptom.** `two_lost_disks_undetected.py` failed in its set-up: a drain never ended. Its log had `Moving group 0 from servers [1, 2, 3] to [1, 2, 3]: server 1 is leaving`.
The placement group was thereby back on the draining server and a stopped one, and lost its quorum when the script killed the former. The same line had been [seen before](../decisions/ci-schedule.md#set-ups), and not traced.

**Cause,** from the log and the code. Server 4 had just taken over the placement group in its move from server 1. Its map still listed it as a learner, and it had no report of its own yet. So the repair found no receiver,
kept the draining voter, and removed the learner. A receiver that is busy with another group's move gives the same plan.

**Rule.** A repair that finds no receiver leaves a learner in place if that could replace the missing voter: its server can receive replicas, or the placement leader is too new to have its report.
A learner that sends no report for three intervals is removed as before. `RepairPlannerTest` fails without the rule. The script is unchanged.
