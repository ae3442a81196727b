# `init` returned before the groups were durable, and could assign a removed id

A model tester restarted the servers just after `init`, and no group had a copy. `init` now waits until every group has
a leader, and fails with the cause otherwise. Servers that restart while it waits can still leave groups without a copy;
`init` then fails, and they must be emptied.

A repeated `init` also gave an emptied server its id from the founding plan, although that id had been removed. It now
compares the plan with the members' newest map.

Tests: `checks/bugs/operator/init_returns_before_durable.py`, `checks/bugs/operator/init_assigns_removed_id.py`.
