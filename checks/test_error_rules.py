"""Histories that the error rules must tell apart."""

import unittest
from unittest.mock import Mock

from .error_rules import check_errors
from .history import OTHER_COPY_PREFIX, Attempt, Step
from .report import Rule

UNREACHABLE_OWNER = " server 2, which owns the token, does not answer"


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


def create_attempt(begin_options, errors_by_command):
    steps = [Step(["TXN.BEGIN", *begin_options], 0, 1, ["token"], "")]
    steps += [Step([name, "token"], 1, 3, None, error) for name, error in errors_by_command.items()]
    return Attempt("payment", "label", "", {}, steps)


def is_error_accepted(begin_options, command_name, error):
    report = Mock()
    check_errors([create_attempt(begin_options, {command_name: error})], report)
    return all(call.args[1] for call in report.add_case.call_args_list)


class ErrorCodeRuleTest(unittest.TestCase):
    def test_unreachable_owner_has_one_code_for_each_kind_of_token(self):
        unknown = "OUTCOME_UNKNOWN" + UNREACHABLE_OWNER
        unavailable = "UNAVAILABLE" + UNREACHABLE_OWNER
        self.assertTrue(is_error_accepted([], "TXN.ROLLBACK", unknown))
        self.assertFalse(is_error_accepted([], "TXN.ROLLBACK", unavailable))
        self.assertTrue(is_error_accepted(["READONLY"], "TXN.ROLLBACK", unavailable))
        self.assertFalse(is_error_accepted(["READONLY"], "TXN.GET", unknown))

    def test_only_txn_exec_has_other_copies(self):
        error = OTHER_COPY_PREFIX + "ABORTED"
        self.assertEqual(Step(["TXN.EXEC"], 0, error=error).code, "ABORTED")
        self.assertFalse(is_error_accepted([], "TXN.GET", error))

    def test_commit_behind_an_unconfirmed_read_cannot_apply(self):
        error = "OUTCOME_UNKNOWN" + UNREACHABLE_OWNER
        self.assertTrue(create_attempt([], {"TXN.COMMIT": error}).may_have_committed)
        attempt = create_attempt([], {"TXN.GET": error, "TXN.COMMIT": error})
        self.assertFalse(attempt.may_have_committed)
