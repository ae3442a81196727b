#!/usr/bin/env python3
"""Checks a history of ReplayRecorder against the replay of its change feed. Usage: replay_checker.py HISTORY [RULE COUNT].

The feed gives each key's versions and their timestamps. A commit must have read the state just before its timestamp. A reply
without a commit must agree with the state at one timestamp that its start and end allow. Expiry is not in the feed, so each
version with a TTL has a range of possible expiry timestamps, which every observation narrows.
"""
import bisect, collections, json, math, re, sys
from checker import AcknowledgementIndex, add_real_time_edges, find_short_cycle

UNKNOWN_CODES = {"OUTCOME_UNKNOWN", "NO_REPLY"}
RETRYABLE_CODES = {"UNAVAILABLE", "OVERLOADED", "ABORTED", "DEADLOCK", "LOCK_TIMEOUT"}
EXPECTED_CODES = UNKNOWN_CODES | RETRYABLE_CODES | {"OK", "DECLINED", "CONDITION_FAILED", "TXN_TIMEOUT", "NOT_SENT"}
MS = 10**6
# Allows for a recorder that shares its CPUs with the servers.
SCHEDULING_GRACE_NS = 750 * MS
INTEGER = re.compile(r"-?\d+$")
CYCLE_MEMBER = re.compile(r"(?:\((\w+)\) )?waits for \w+ on (\S+) at shard")
Evaluation = collections.namedtuple("Evaluation", "matches fails value has_ttl is_written")


class Version:
    __slots__ = ("timestamp", "value", "ttl_ms", "is_add", "commit", "alive_until", "dead_from")

    def __init__(self, timestamp, value, ttl_ms=0, is_add=False, commit=None):
        self.timestamp, self.value, self.ttl_ms, self.is_add, self.commit = timestamp, value, ttl_ms, is_add, commit
        self.alive_until, self.dead_from = 0, math.inf


class Commit:
    __slots__ = ("id", "timestamp", "writes", "call", "attempt", "acknowledged_at")

    def __init__(self, commit_id, timestamp, writes):
        self.id, self.timestamp, self.writes, self.call, self.attempt, self.acknowledged_at = commit_id, timestamp, writes, None, None, math.inf


def evaluate_operations(operations, stored, has_ttl):
    """Runs the operations on one key. matches is false if a recorded result differs; fails is true for a CONDITION_FAILED."""
    value, fails, is_written = stored, False, False
    for name, _, *arguments in operations:
        results = []
        if name in ("GET", "GETFORUPDATE"):
            results, expected = arguments, value
        elif name.startswith("IF"):
            fails |= not (stored == arguments[0] if name == "IFEQ" else (stored is None) == (name == "IFABSENT"))
        elif name in ("SET", "PSETEX"):
            value, has_ttl, is_written = arguments[name == "PSETEX"], name == "PSETEX", True
        elif name in ("ADD", "ADDMIN", "INCRBY"):
            total = int(value or 0) + arguments[0] if INTEGER.match(value or "0") else math.inf
            if not (arguments[1] if name == "ADDMIN" else -2**63) <= total < 2**63:
                fails = True
            value, is_written = value if total == math.inf else str(total), True
            results, expected = arguments[1:] if name == "INCRBY" else [], value
        elif name == "PTTL":
            results, expected = [min(int(result), 0) for result in arguments], 0 if has_ttl else -2 if value is None else -1
        else:
            applies = value is None if name == "SETNX" else has_ttl if name == "PERSIST" else value is not None
            results, expected = arguments[name in ("SETNX", "PEXPIRE"):], str(int(applies))
            if name != "EXISTS" and (applies or name == "DEL"):
                value, has_ttl, is_written = None if name == "DEL" else arguments[0] if name == "SETNX" else value, name == "PEXPIRE", True
        if results and results[0] != expected:
            return Evaluation(False, fails, value, has_ttl, is_written)
    return Evaluation(True, fails, value, has_ttl, is_written)


def group_by_key(operations):
    groups = collections.defaultdict(list)
    for operation in operations:
        groups[operation[1]].append(operation)
    return groups


class ReplayChecker:
    def __init__(self, events):
        self.events = collections.defaultdict(list)
        for event in events:
            self.events[event["type"]].append(event)
        self.counts, self.violations, self.notes = collections.Counter(), collections.defaultdict(list), collections.Counter()
        self.violations.update(SERVER_EXIT=self.events["exit"], HANG=self.events["hang"])
        for step in (self.check_feed, self.check_outcomes, self.check_commits, self.check_reads, self.check_errors, self.check_causes, self.check_pipelines, self.check_expiry):
            step()
        for event in self.events["key_scan"]:
            self.require("KEY_SCAN", event["missing_count"] == 0, event)
        for event in self.events["fault"]:
            self.require("RECOVERED", event["recovered"], event)

    def require(self, rule, condition, detail):
        self.counts[rule] += 1
        if not condition:
            self.violations[rule].append(detail() if callable(detail) else detail)
        return condition

    def list_faults(self, start, end):
        return [fault["kind"] for fault in self.events["fault"] + self.events["admin"] if fault["start"] < end and start < fault["end"] + 500 * MS]

    def is_paused(self, server_ids, start, end):
        return any(pause["server"] in server_ids and pause["start"] < end and start < pause["end"] for pause in self.events["pause"])

    def check_feed(self):
        batches = collections.defaultdict(list)
        for batch in self.events["feed"]:
            batches[batch["kind"]].append(batch)
        for consumer, consumer_batches in batches.items():
            resolved = 0
            for batch in consumer_batches:
                timestamps = [resolved + 1] * bool(batch["commits"]) + [commit[1] for commit in batch["commits"]] + [batch["resolved"]]
                self.require("FEED_ORDER", timestamps == sorted(timestamps) and batch["resolved"] >= resolved, (consumer, resolved, batch["resolved"], batch["start"]))
                resolved = batch["resolved"]
        for consumers in (["live"], ["partition0", "partition1"]):
            limit = min(batches[consumer][-1]["resolved"] if batches[consumer] else 0 for consumer in consumers)
            got, expected = (collections.Counter(tuple(commit[:3]) for name in names for batch in batches[name] for commit in batch["commits"] if commit[1] <= limit)
                             for names in (consumers, ["final"]))
            self.require("FEED_CONSUMERS", got == expected, lambda: (consumers, "extra", list(got - expected)[:5], "missing", list(expected - got)[:5]))
            self.counts["FEED_CONSUMERS"] += len(expected)
        self.commits = [Commit(commit[0], commit[1], commit[3]) for batch in batches["final"] for commit in batch["commits"]]
        self.versions, self.commits_by_attempt = collections.defaultdict(lambda: [Version(0, None)]), {}
        final, state = self.events["final"][0], {}
        for commit in self.commits:
            for name, key, *arguments in commit.writes:
                previous = state.get(key) or Version(0, None)
                if name == "add":
                    base = "0" if previous.ttl_ms else previous.value or "0"
                    self.require("FEED_STATE", INTEGER.match(base), (key, base, commit.id))
                    version = Version(commit.timestamp, str(int(base) + arguments[0]) if INTEGER.match(base) else base, 0, True, commit)
                else:
                    version = Version(commit.timestamp, *(arguments or [None, 0]), False, commit)
                if previous.timestamp == commit.timestamp:
                    self.require("FEED_ORDER", previous.is_add and version.is_add, (key, commit.id))
                if commit.timestamp <= final["timestamp"]:
                    state[key] = version
                if key[0] == "k":
                    self.versions[key].append(version)
                elif key[0] == "m":
                    self.require("AT_MOST_ONCE", self.commits_by_attempt.setdefault(int(key.split(":")[-1]), commit) is commit, (key, commit.id))
        self.timestamps = collections.defaultdict(lambda: [0], {key: [version.timestamp for version in versions] for key, versions in self.versions.items()})
        for key in state.keys() | final["values"].keys():
            version, value = state.get(key) or Version(0, None), final["values"].get(key)
            is_record = key[0] == "r" and None not in (value, version.value)
            self.require("FEED_STATE", value == version.value or is_record or (version.ttl_ms and value is None), (key, value, version.value))

    def check_outcomes(self):
        for call in self.events["call"]:
            commits = []
            for attempt in call["attempts"]:
                commit = self.commits_by_attempt.get(attempt["id"])
                if attempt["error"] not in (None, "OUTCOME_UNKNOWN"):
                    self.require("ERROR_NOT_COMMITTED", not commit, call)
                if commit:
                    commit.call, commit.attempt = call, attempt
                    commits.append(commit)
            self.require("AT_MOST_ONCE", len(commits) <= 1, call)
            replies = [call] + call["repeats"]
            requests = [reply for reply in replies if not reply["kind"].endswith("outcome")]
            stored = None
            for reply in replies:
                outcome = reply["outcome"]
                if reply["kind"].endswith("outcome"):
                    outcome = {"COMMITTED": "OK", "DECLINED": "CONDITION_FAILED", None: "ABSENT"}[reply["result"]] if outcome == "OK" else outcome
                outcome = "OK" if outcome == "DUPLICATE" else outcome
                outcome = "CONDITION_FAILED" if outcome == "DECLINED" and call["kind"] == "resp_idempotent" else outcome
                if stored and outcome in ("OK", "CONDITION_FAILED", "DECLINED", "ABSENT"):
                    self.require("STORED_OUTCOME", outcome == stored, call)
                if outcome == "OK" or ("record_key" in call and outcome == "CONDITION_FAILED"):
                    stored = outcome
                if outcome == "OK" and (commits or "record_key" in call or call["attempts"][-1]["planned"]):
                    result = reply.get("result") if reply in requests else None
                    if self.require("DURABLE", commits and result in (None, commits[0].attempt["id"]), call):
                        commits[0].acknowledged_at = min(commits[0].acknowledged_at, reply["end"])
            if stored == "CONDITION_FAILED" or not any(reply["outcome"] in UNKNOWN_CODES | {"OK"} for reply in requests):
                self.require("ERROR_NOT_COMMITTED", not commits, call)
            if call["outcome"] in UNKNOWN_CODES:
                self.notes[f"unknown outcomes, committed={bool(commits)}"] += 1

    def describe_versions(self, keys, first_timestamp, last_timestamp):
        return {key: [(version.timestamp, version.value, version.ttl_ms, version.commit and version.commit.attempt and version.commit.attempt["id"])
                      + ((version.alive_until, version.dead_from) if version.ttl_ms else ())
                      for version in self.versions[key][max(0, self.find_index(key, first_timestamp) - 1):self.find_index(key, last_timestamp) + 2][:12]] for key in keys}

    def find_index(self, key, timestamp):
        return bisect.bisect_right(self.timestamps[key], timestamp) - 1

    def narrow_expiry(self, version, timestamp, may_be_alive, may_be_dead, detail):
        if version.ttl_ms and may_be_alive != may_be_dead:
            if may_be_alive:
                version.alive_until = max(version.alive_until, timestamp)
            else:
                version.dead_from = min(version.dead_from, timestamp)
            self.require("EXPIRY_ORDER", version.alive_until <= version.dead_from, detail)

    def check_commits(self):
        edges, accesses = collections.defaultdict(list), {}
        for commit in self.commits:
            written_keys = {write[1] for write in commit.writes if write[1][0] == "k"}
            if not commit.attempt:
                self.require("ATOMIC", not written_keys, (commit.id, commit.writes))
                continue
            expected_keys = set()
            for key, operations in group_by_key(commit.attempt["operations"]).items():
                def describe():
                    return key, commit.timestamp, operations, self.describe_versions([key], commit.timestamp, commit.timestamp), self.list_faults(commit.call["start"], commit.call["end"]), commit.call
                versions, index = self.versions[key], self.find_index(key, commit.timestamp)
                while key in written_keys and versions[index].commit is not commit:
                    index -= 1
                before, after = (versions[index - 1], versions[index]) if key in written_keys else (versions[index], None)
                results = [evaluate_operations(operations, *state) for state in [(before.value, before.ttl_ms > 0)] + [(None, False)] * (before.ttl_ms > 0)]
                # Overflow is checked only on the sum of a transaction's adds.
                is_valid = [result.matches and (not result.fails or (len(before.value or "") > 18 and len(operations) > 1)) and result.is_written == bool(after)
                            and (not after or (result.value, result.has_ttl) == (after.value, after.ttl_ms > 0)) for result in results]
                expected_keys |= {key} if all(result.is_written for result in results) or (after and any(is_valid)) else set()
                self.require("COMMIT_REPLAY", any(is_valid), describe)
                self.narrow_expiry(before, commit.timestamp, is_valid[0], is_valid[-1], describe)
                # Consecutive reads, and consecutive adds, do not conflict with each other.
                mode = "read" if not after else "add" if all(operation[0].startswith("ADD") for operation in operations) else commit.id
                last_mode, generation = accesses.get(key, (None, 0))
                generation += mode != last_mode
                accesses[key] = mode, generation
                edges[key, generation - 1].append(commit.id)
                edges[commit.id].append((key, generation))
            self.require("ATOMIC", written_keys == expected_keys, (commit.writes, commit.call))
        known = {commit.id: commit for commit in self.commits if commit.attempt}
        cycle = find_short_cycle(add_real_time_edges(edges, {node: commit.attempt["start"] for node, commit in known.items()},
                                                    {node: commit.acknowledged_at for node, commit in known.items() if commit.acknowledged_at < math.inf}))
        self.require("STRICT_ORDER", not cycle, lambda: [(known[node].timestamp, known[node].call) for node in cycle])
        self.counts["STRICT_ORDER"] = len(known)
        earliest_acknowledgement = math.inf
        for commit in reversed(known.values()):
            # Positive if a commit with a later timestamp was acknowledged before this one began.
            gap_ms = (commit.attempt["start"] - earliest_acknowledgement) / MS
            faults = gap_ms > 155 and self.list_faults(earliest_acknowledgement, commit.attempt["start"])
            self.require("TIMESTAMP_ORDER", gap_ms <= 500 or (set(faults) - {"skew", "skew_all"}), (gap_ms, faults, commit.call))
            if gap_ms > 155:
                self.notes[f"timestamps over 155 ms out of real-time order during {sorted(set(faults))}"] += 1
            earliest_acknowledgement = min(earliest_acknowledgement, commit.acknowledged_at)
        self.acknowledged = {key: AcknowledgementIndex((version.commit.acknowledged_at, version.timestamp) for version in versions[1:]) for key, versions in self.versions.items()}

    def find_lower_bound(self, keys, start):
        return max((self.acknowledged[key].find_version(start) for key in keys if key in self.acknowledged), default=0)

    def check_observation(self, rule, event, operations, current_keys, start, end, must_fail=False, timestamp=None):
        """Requires a timestamp at which all operations have their recorded results, and with must_fail, at which one fails."""
        groups, lower = group_by_key(operations), self.find_lower_bound(current_keys, start)
        candidates, last_indexes = {lower}, {}
        for key in groups:
            versions, index = self.versions[key], self.find_index(key, lower)
            while timestamp is None and index + 1 < len(versions) and (versions[index + 1].commit.attempt or {"start": 0})["start"] < end:
                index += 1
                candidates.add(versions[index].timestamp)
            last_indexes[key] = index
        failing_keys = [key for key in groups if re.search(re.escape(key) + r"\b", event["message"])] if must_fail else []
        cache = {}

        def evaluate_state(key, value, has_ttl):
            if (key, value, has_ttl) not in cache:
                cache[key, value, has_ttl] = evaluate_operations(groups[key], value, has_ttl)
            return cache[key, value, has_ttl]

        def describe():
            return self.list_faults(start, end), event, lower, self.describe_versions(groups, min(lower or math.inf, timestamp or lower), timestamp or max(candidates))

        def matches_between(first, last, failing_key):
            position = first
            for key in groups:
                index = self.find_index(key, position)
                version = self.versions[key][index]
                result = evaluate_state(key, version.value, version.ttl_ms > 0)
                is_alive, is_dead = result.matches and (key != failing_key or result.fails), False
                if version.ttl_ms:
                    result = evaluate_state(key, None, False)
                    is_dead = result.matches and (key != failing_key or result.fails)
                if not (is_alive or is_dead) or (timestamp is None and index > last_indexes[key]):
                    return False
                if timestamp:
                    self.narrow_expiry(version, timestamp, is_alive, is_dead, describe)
                elif version.ttl_ms and is_alive != is_dead:
                    first, last = (first, min(last, version.dead_from)) if is_alive else (max(first, version.alive_until), last)
            return first <= last
        if timestamp:
            self.require("READ_CURRENT", timestamp >= lower, describe)
        bounds = [timestamp, timestamp + 1] if timestamp else sorted(candidates) + [math.inf]
        self.require(rule, any(matches_between(first, following - 1, key) for first, following in zip(bounds, bounds[1:]) for key in (failing_keys if must_fail else [None])), describe)

    def check_reads(self):
        for event in sorted(self.events["read"], key=lambda event: "timestamp" not in event):
            operations, steps = [], event["steps"]
            for step in steps:
                reads, keys = list(step["reads"]), [key for key, _ in step["reads"]]
                if "prefix" in step:
                    is_sorted = step["kind"] == "scan" or keys == sorted(keys, reverse=step["is_reverse"])
                    self.require("SCAN_ORDER", is_sorted and len(set(keys)) == len(keys) and set(keys) <= set(step["keys"]), event)
                    reads += [(key, None) for key in step["keys"] if key not in keys and "end" in step]
                    if event["kind"] == "read_only" and step.get("page_count", 0) > (step["kind"] == "tag_scan") and step is steps[0]:
                        self.require("SCAN_SURVIVES", "end" in step, lambda: (self.list_faults(step["start"], event["end"]), event["message"], event))
                operations += [["GET", key, value] for key, value in reads]
            if operations:
                first_keys = steps[0].get("keys") or [key for key, _ in steps[0]["reads"]]
                self.check_observation("SNAPSHOT", event, operations, first_keys, steps[0]["start"], event["end"], timestamp=event.get("timestamp"))
            if "start_cursor" in event and "timestamp" in event and "prefix" in steps[0]:
                missed = [key for key in steps[0]["keys"] if self.find_index(key, event["timestamp"]) < self.find_index(key, event["start_cursor"])]
                self.require("MIRROR", not missed, (missed, event))
        for call in self.events["call"]:
            if call["attempt_count"]:
                attempt = call["attempts"][call["attempt_count"] - 1]
                operations = attempt["operations"]
                read_keys = [operation[1] for operation in operations if operation[0] in ("GET", "GETFORUPDATE", "EXISTS", "PTTL") and len(operation) > 2]
                if call["outcome"] == "CONDITION_FAILED":
                    # A key that the transaction put before its failing add was not read.
                    named = [key for key, group in group_by_key(operations).items() if re.search(re.escape(key) + r"\b", call["message"])
                             and not any(operation[0] in ("SET", "PSETEX", "DEL") for operation in group)]
                    self.check_observation("CONDITION_TRUE", call, operations, read_keys + named, attempt["start"], call["end"], must_fail=True)
                elif call["outcome"] == "DECLINED" or (call["outcome"] == "OK" and not attempt["planned"]):
                    self.check_observation("VALIDATED_READS", call, operations, read_keys, attempt["start"], call["end"])
            if call["kind"] in ("begin", "resp_token") and call["outcome"] in RETRYABLE_CODES and call["attempts"]:
                for key, (operation, *_) in group_by_key(call["attempts"][0]["operations"]).items():
                    if operation[0].startswith("GET"):
                        self.require("NO_DIRTY_READ", any(version.value == operation[2] for version in self.versions[key]), (key, call))

    def check_errors(self):
        calls_by_label = {call["label"]: call for call in self.events["call"]}
        for event in self.events["call"] + self.events["read"] + self.events["expiry"] + self.events["feed_error"]:
            for reply in [event] + event.get("repeats", []):
                self.require("EXPECTED_ERROR", reply["outcome"] in EXPECTED_CODES or (reply is not event and reply["outcome"] == "DUPLICATE"), (reply.get("message"), event))
            self.notes[f"{event['type']} {event['outcome'][:40]}"] += 1
        for call in self.events["call"]:
            is_resp, elapsed_ns, faults = call["kind"].startswith("resp"), call["end"] - call["start"], lambda: self.list_faults(call["start"], call["end"])
            has_options = call["kind"] not in ("write", "resp_multi")
            timeout_ms = call["timeout_ms"] * has_options or (10_000 if call["kind"] == "resp_exec" else 0)
            lock_timeout_ms = 1300 if call["kind"] == "resp_multi" else call["lock_timeout_ms"] * (has_options and call["kind"] != "resp_exec") or 10_000

            def describe():
                return elapsed_ns // MS, call["kind"], call["outcome"], call.get("message"), faults(), call
            if call["outcome"] == "TXN_TIMEOUT":
                self.require("TXN_TIMEOUT_TRUE", elapsed_ns >= ((timeout_ms or 30_000) - 2) * MS, describe)
            if timeout_ms and not is_resp:
                self.require("JAVA_DEADLINE", elapsed_ns <= (timeout_ms + 250) * MS + SCHEDULING_GRACE_NS, describe)
            if call["kind"] in ("resp_exec", "resp_multi") and call["sent"] and not self.is_paused(call["servers"], call["start"], call["end"]):
                limit_ms = timeout_ms + 250 if call["kind"] == "resp_exec" else 2000
                self.require("RESP_DEADLINE", call["end"] - call["sent"] <= limit_ms * MS + SCHEDULING_GRACE_NS, describe)
            failures = call["aborts"][:call["abort_count"]]
            for code, time, message in failures + [(call["outcome"], call["end"], call.get("message"))] * (not failures):
                if code == "LOCK_TIMEOUT":
                    self.require("LOCK_TIMEOUT_TRUE", time - call["start"] >= (lock_timeout_ms - 2) * MS, describe)
                if code == "DEADLOCK":
                    members = CYCLE_MEMBER.findall(message)
                    is_true = len(members) > 1 and members[0][0] in (call["label"], "shared", "")
                    for index, (label, key) in enumerate(members):
                        member = calls_by_label.get(label)
                        keys = {key.strip("'\"") for key in (key, members[index - 1][1])}
                        is_true &= not member or (member["start"] < time and {key for key in keys if key[0] == "k"} <= {operation[1] for operation in member["plan"]})
                        if member and index and not faults():
                            self.require("VICTIM_YOUNGEST", member["start"] < call["start"] + SCHEDULING_GRACE_NS, (message, call, member))
                    self.require("DEADLOCK_TRUE", is_true, (message, call))
        for event in self.events["late_commit"]:
            # Only this reply does not claim the end: the token's server has not seen the failed read.
            is_unconfirmed = event["kind"] == "OUTCOME_UNKNOWN" and "which owns the token" in event["first_message"]
            # The rollback precedes a commit on the same connection. A client has one connection per server.
            may_commit = is_unconfirmed and event["servers"][-1] != event["servers"][-2]
            self.require("ERROR_ENDS_TOKEN", event["outcome"] != "OK" or may_commit, lambda: (self.list_faults(event["start"], event["end"]), event))
            self.notes[f"token commands after an error, same error={event['outcome'] == event['kind']}"] += 1

    def check_causes(self):
        """Requires a possible cause for each UNAVAILABLE, OUTCOME_UNKNOWN and long lock wait."""
        changes = [event for event in self.events["metric"] if re.search("elections|placement", event["kind"])]
        calls_by_key = collections.defaultdict(list)
        for call in self.events["call"]:
            for key in {operation[1] for operation in call["plan"]}:
                calls_by_key[key].append(call)

        def find_release_time(call):
            # A token whose server could not be told of the end keeps its locks until the idle timeout.
            replies = [call] + call["repeats"]
            is_abandoned = call["kind"] in ("resp_token", "resp_idempotent") and any(reply["outcome"] in UNKNOWN_CODES | {"UNAVAILABLE", "NOT_SENT"} for reply in replies)
            return replies[-1]["end"] + (33_000 if is_abandoned else 500) * MS
        for event in self.events["call"] + self.events["read"]:
            start, end = event["start"] - 3000 * MS, event["end"]
            if event["outcome"] == "UNAVAILABLE" or (event["outcome"] == "OUTCOME_UNKNOWN" and not event["timeout_ms"] and event["kind"] != "resp_exec"):
                has_cause = self.list_faults(start, end) or any(change["start"] < end and start < change["end"] for change in changes)
                self.require("UNAVAILABLE_TRUE", has_cause, (event["message"], event))
            elif event["outcome"] == "LOCK_TIMEOUT" and (event["lock_timeout_ms"] or 10_000) > 300 and not self.list_faults(start, end):
                has_holder = any(other is not event and other["start"] < end < find_release_time(other) for operation in event["plan"] for other in calls_by_key[operation[1]])
                self.require("LOCK_HAS_HOLDER", has_holder, (event["message"], event))

    def check_pipelines(self):
        values, increments, uncertain_counts = {}, collections.defaultdict(list), collections.Counter()
        for event in sorted(self.events["pipeline"], key=lambda event: event["start"]):
            previous_end = earliest_timeout = event["start"]
            for index, (command, (code, result, end)) in enumerate(zip(event["commands"], event["replies"])):
                def describe():
                    return index, command, code, result, (end - previous_end) // MS, self.list_faults(event["start"], end), event
                name, key, *arguments = command[2:] if command[0] == "TXN.EXEC" else command
                self.require("EXPECTED_ERROR", code in EXPECTED_CODES, describe)
                if command[0] != "TXN.EXEC" and not self.is_paused(event["servers"], previous_end, end):
                    self.require("RESP_DEADLINE", end - previous_end <= 2000 * MS + SCHEDULING_GRACE_NS, describe)
                if code == "LOCK_TIMEOUT":
                    # Plain commands wait in turn. A reply's arrival can be late, so it is no bound on the next command's start.
                    earliest_timeout += (1300 - 2) * MS * (command[0] != "TXN.EXEC")
                    self.require("LOCK_TIMEOUT_TRUE", end >= earliest_timeout, describe)
                if name == "INCR":
                    increments[key] += [(int(result), event["start"], end, index)] if code == "OK" else []
                    uncertain_counts[key] += code in UNKNOWN_CODES
                elif code in UNKNOWN_CODES:
                    values[key] = math.nan
                elif code in ("OK", "CONDITION_FAILED") and values.get(key) is not math.nan:
                    operation = ["ADDMIN", key, int(arguments[0]), 0] if "MIN" in arguments else [name, key, *(map(int, arguments) if name in ("ADD", "INCRBY") else arguments)]
                    expected = evaluate_operations([operation + [result] * (code == "OK")], values.get(key), False)
                    is_valid = self.require("PIPELINE", expected.matches and expected.fails == (code != "OK"), lambda: (values.get(key), describe()))
                    values[key] = math.nan if not is_valid else values.get(key) if expected.fails else expected.value
                previous_end = end
        final_values = self.events["final"][0]["values"]
        for key, value in values.items():
            self.require("PIPELINE", value is math.nan or value == final_values.get(key), (key, value, final_values.get(key)))
        for key, results in increments.items():
            results.sort()
            index = AcknowledgementIndex((end, value) for value, _, end, _ in results)
            for previous, result in zip([(0,)] + results, results):
                self.require("INCREMENT", result[0] > max(previous[0], index.find_version(result[1])), (key, previous, result))
            self.require("INCREMENT", 0 <= int(final_values.get(key, 0)) - len(results) <= uncertain_counts[key], (key, final_values.get(key), len(results)))

    def check_expiry(self):
        for event in self.events["expiry"]:
            polls, detail = event["polls"], event | {"polls": event["polls"][-9:]}
            missing = [poll for poll in polls if not poll[2]]
            if missing:
                faults = self.list_faults(event["start"], missing[0][1])
                self.require("EXPIRY_NOT_EARLY", missing[0][1] >= event["start"] + event["ttl_ms"] * MS, (faults, detail))
                self.require("EXPIRY_FINAL", polls[-len(missing):] == missing, (faults, detail))
                late_ms = (max((poll[0] for poll in polls if poll[2]), default=0) - event["end"]) // MS - event["ttl_ms"]
                downtime_ms = sum(fault["end"] - fault["start"] for fault in self.events["fault"] if fault["start"] < missing[0][1] and event["start"] < fault["end"]) // MS
                self.require("EXPIRY_NOT_LATE", late_ms <= (5000 + downtime_ms if faults else 250), (late_ms, faults, detail))


def load_history(path):
    with open(path) as history:
        return [json.loads(line) for line in history]


def report_history(path, shown_rule=None, shown_count=2):
    result, totals = ReplayChecker(load_history(path)), collections.Counter()
    for event in result.events["metric"]:
        totals[event["kind"][8:-6]] += event["increase"]
    print("faults:", dict(collections.Counter(fault["kind"] for fault in result.events["fault"])))
    print("metrics:", dict(totals))
    print("notes:", dict(sorted(result.notes.items())))
    for rule in sorted(result.counts.keys() | result.violations.keys()):
        print(f"{rule:22}{result.counts[rule]:9} checked {len(result.violations[rule]):5} violations")
        for detail in result.violations[rule][:int(shown_count) if shown_rule in (None, rule) else 0]:
            print("   ", json.dumps(detail)[:5000 if shown_rule else 1200])
    with open(path + ".violations.json", "w") as file:
        json.dump({rule: details[:300] for rule, details in result.violations.items() if details}, file)
    violation_count = sum(map(len, result.violations.values()))
    print(f"{'FAIL' if violation_count else 'PASS'}: {violation_count} violations in {result.counts['EXPECTED_ERROR']} operations")
    return int(violation_count > 0)


if __name__ == "__main__":
    sys.exit(report_history(*sys.argv[1:]))
