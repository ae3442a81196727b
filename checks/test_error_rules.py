"""Histories that the LOCK_TIMEOUT rule must tell apart."""

import unittest
from unittest.mock import Mock

from .error_rules import check_errors
from .history import Attempt, Step
from .report import Rule


def check_timeouts(sent_s, received_times_s):
    """Returns the rule's results for pipelined writes behind a TXN.EXEC that got no reply."""
    holder = Attempt("exec", "holder", "", {}, [Step(["TXN.EXEC", "id", "SET", "k", "1"], 0)])
    steps = [Step(["SET", "k", "1"], sent_s, t, None, "LOCK_TIMEOUT") for t in received_times_s]
    report = Mock()
    check_errors([holder, Attempt("plain", "writer", "", {"hot_key": "k"}, steps)], report)
    calls = report.add_case.call_args_list
    return [call.args[1] for call in calls if call.args[0] == Rule.LOCK_TIMEOUT]


class LockTimeoutRuleTest(unittest.TestCase):
    def test_unknown_outcome_does_not_excuse_a_leaked_lock(self):
        self.assertEqual(check_timeouts(1, [2.4]), [True])
        self.assertEqual(check_timeouts(100, [101.4]), [False])

    def test_each_pipelined_command_needs_its_own_wait(self):
        self.assertEqual(check_timeouts(1, [2.4, 3.7]), [True, True])
        self.assertEqual(check_timeouts(1, [2.4, 2.4]), [True, False])
