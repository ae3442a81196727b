# SIGTERM stopped a continuous backup from copying

A model tester sent SIGTERM to a backup that was 200 commits behind, while another commit waited for a lock. It saved
none, and said nothing. The copying thread itself read the timestamp at which to end, and that read waited for the lock.

Another thread now reads it. A backup that stops before it has every acknowledged commit, also while it still waits for
its cluster, says so and exits with 1. One whose resolved timestamp stands for 2 s reports that.

Tests: `checks/bugs/outcomes/sigterm-stops-copying.py`.
