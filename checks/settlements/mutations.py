"""Corruptions of a record. Each imitates a server bug that one rule must report."""

from collections.abc import Callable

from ..history import Attempt, Step
from .rules import FeedLine, SettlementRule

Mutation = Callable[[list[Attempt], list[FeedLine]], None]


def create_reply_mutation(kind: str, name: str, reply: object, error: str = "") -> Mutation:
    def replace_replies(history: list[Attempt], _: list[FeedLine]) -> None:
        for attempt in history:
            for step in attempt.steps:
                if attempt.kind == kind and step.name == name:
                    step.reply, step.error = reply, error

    return replace_replies


def reverse_snapshots(history: list[Attempt], _: list[FeedLine]) -> None:
    for attempt in history:
        if attempt.kind == "accounts" and not attempt.code:
            attempt.steps[0].reply.reverse()


def repeat_commits(_: list[Attempt], feed: list[FeedLine]) -> None:
    feed += feed[-1_000:]


def drop_credits(_: list[Attempt], feed: list[FeedLine]) -> None:
    for line in feed:
        line["writes"] = [write for write in line.get("writes", []) if write.get("delta", 0) <= 0]


def commit_rolled_back_requests(history: list[Attempt], feed: list[FeedLine]) -> None:
    for attempt in history:
        if attempt.kind == "rollback":
            record = {"key": attempt.parameters["request"], "idempotency_record": True}
            feed.append({"type": "commit", "timestamp": 2**62, "writes": [record]})


def delay_backlog_commits(history: list[Attempt], _: list[FeedLine]) -> None:
    for attempt in history:
        if attempt.kind == "backlog_reads":
            sent_s = attempt.started_s + 2.1
            attempt.steps.append(Step(attempt.steps[0].command, sent_s, sent_s, None, ""))


MUTATIONS: dict[SettlementRule, Mutation] = {
    SettlementRule.FEED_ORDER: repeat_commits,
    SettlementRule.FEED_ONCE: repeat_commits,
    SettlementRule.FEED_WHOLE: drop_credits,
    SettlementRule.REPLY: create_reply_mutation("transfer", "TXN.EXEC", "OK"),
    SettlementRule.FLOOR: drop_credits,
    SettlementRule.DECLINE: create_reply_mutation("settlement", "SETTLE", "DECLINED -1"),
    SettlementRule.SNAPSHOT: reverse_snapshots,
    SettlementRule.OUTCOME: create_reply_mutation("outcome", "TXN.OUTCOME", None),
    SettlementRule.DIGEST: create_reply_mutation("other_digest", "TXN.BEGIN", None, "DUPLICATE"),
    SettlementRule.ROLLBACK: commit_rolled_back_requests,
    SettlementRule.BACKLOG: delay_backlog_commits,
    SettlementRule.RESTORE: create_reply_mutation("restore", "TXN.SCAN", ["0", []]),
}
