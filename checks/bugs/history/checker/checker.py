#!/usr/bin/env python3
"""Checks a recorded history. Usage: checker.py HISTORY, or checker.py [HISTORY] --plant, which tests the checker itself."""
import bisect, collections, json, math, re, sys

FLOOR, ACCOUNT_COUNT, DEADLOCK_LIMIT_NS = -100, 4, 2_000_000_000
UNKNOWN = "OUTCOME_UNKNOWN"
TRANSIENT_CODES = {UNKNOWN, "UNAVAILABLE", "OVERLOADED", "ABORTED", "DEADLOCK", "LOCK_TIMEOUT", "TXN_TIMEOUT"}
# The layout of a counter's value; see Recorder.Book. Lane 4 is the sequence of floor debits.
LANE_COUNT, DEBIT_LANE, EPOCH_SHIFT, COUNTERS = 4, 4, 46, ("merchant", "fee")
# The documented 250 ms after a deadline, plus 750 ms for a Recorder that shares its CPUs with the servers.
DEADLINE_GRACE_NS = 1_000_000_000
# The documented clock difference of 155 ms, plus two message delays on saturated CPUs.
CLOCK_DIFFERENCE_NS = 500_000_000


def load_history(path):
    return [json.loads(line) for line in open(path)]


def resolve_mirror(key):
    match = key.startswith("reg:{mirror") and re.match(r"reg:\{mirror(\w+)\}", key)
    return f"reg:{{{match.group(1)}0}}:0" if match else key


def find_cycle(edges):
    """Returns the transaction nodes of one cycle, or None."""
    states = {}
    for root in list(edges):
        if root in states:
            continue
        states[root], stack = 1, [(root, iter(edges[root]))]
        while stack:
            node = next(stack[-1][1], None)
            if node is None:
                states[stack.pop()[0]] = 2
            elif node not in states:
                states[node] = 1
                stack.append((node, iter(edges.get(node, ()))))
            elif states[node] == 1:
                path = [entry[0] for entry in stack]
                return [member for member in path[path.index(node):] if isinstance(member, str)][:12]


def add_real_time_edges(edges, start_times, end_times):
    """Returns a copy of edges in which each node of end_times precedes each node that started later."""
    result = collections.defaultdict(list, {node: list(targets) for node, targets in edges.items()})
    ends = sorted((time, node) for node, time in end_times.items())
    for index, (_, node) in enumerate(ends):
        result[node].append(index)
        result[index].append(index + 1)
    for node, time in start_times.items():
        index = bisect.bisect_left(ends, (time, ""))
        if index:
            result[index - 1].append(node)
    return result


def find_short_cycle(edges):
    """Returns the transaction nodes of a cycle with few of them, or None."""
    cycles = []
    for root in find_cycle(edges) or ():
        parents, queue = {}, collections.deque([root])
        while queue and root not in parents:
            node = queue.popleft()
            for target in edges.get(node, ()):
                if target not in parents:
                    parents[target] = node
                    (queue.append if isinstance(target, str) else queue.appendleft)(target)
        path = [parents[root]]
        while path[-1] != root:
            path.append(parents[path[-1]])
        cycles.append([node for node in reversed(path) if isinstance(node, str)])
    return min(cycles, key=len, default=None)


def split_counter(value):
    """Returns the epoch of a counter's value, and its counts per lane since that epoch began."""
    debit_count = -int(value or 0) % 64
    rest = int(value or 0) + debit_count
    return rest >> EPOCH_SHIFT, [rest >> 6 + 10 * lane & 1023 for lane in range(LANE_COUNT)] + [debit_count]


def is_companion(name):
    return name[0] == "p" and name[1:].isdigit()


class AcknowledgementIndex:
    """Returns the largest version whose commit was acknowledged before a given time."""

    def __init__(self, pairs):
        self.times, self.maxima = [], []
        for time, version in sorted(pairs):
            self.times.append(time)
            self.maxima.append(max(version, self.maxima[-1] if self.maxima else 0))

    def find_version(self, time):
        index = bisect.bisect_left(self.times, time)
        return self.maxima[index - 1] if index else 0


# An observer of a book. reads is a list of (name, value); current_names are those that must include every acknowledged commit.
Reader = collections.namedtuple("Reader", "node kind start end reads current_names is_snapshot")


class BookChecker:
    """Checks one Recorder.Book.

    A sequence is a totally ordered list of writers: a lane, or the settlements of a counter. Each value of a counter or a payer
    names a prefix of sequences, which gives its exact dependencies. No rule assumes that a lock delays anything, so a reader may
    be serialized before credits that were acknowledged while it held its lock.
    """

    def __init__(self, checker, book, calls, snapshots, final):
        self.checker, self.require, self.notes, self.book = checker, checker.require, checker.notes, book
        self.attempts = {attempt["id"]: attempt for call in calls for attempt in call["attempts"]}
        self.calls = {attempt["id"]: call for call in calls for attempt in call["attempts"]}
        self.committed = {name for name in final if is_companion(name) and self.require("KNOWN_WRITER", name in self.attempts, (book, name))}
        self.require("RESEND_OUTCOME", "stray" not in final, (book, final.get("stray")))
        self.acknowledged_at, self.declined, self.edges = {}, [], collections.defaultdict(list)
        for call in calls:
            self.check_outcome(call)
        self.build_versions()
        nodes = self.committed | self.acknowledged_at.keys()
        readers = [self.create_reader(node) for node in nodes]
        self.counter_reads = []
        for reader in readers:
            self.check_reader(reader)
        for node in self.declined:
            self.check_decline(node)
        for index, node in enumerate(self.sequences[DEBIT_LANE]):
            self.check_debit(node, index + 1)
        start_times = {node: self.attempts[node]["start"] for node in nodes}
        for reader in snapshots:
            self.check_reader(reader)
        self.readers = {reader.node: reader for reader in readers + snapshots}
        locking_edges = {node: [target for target in targets if target in nodes] for node, targets in self.edges.items() if node in nodes}
        self.require_no_cycle("COUNTER_STRICT_ORDER", add_real_time_edges(locking_edges, start_times, self.acknowledged_at), len(nodes))
        self.require_no_cycle("COUNTER_SERIALIZABLE", self.edges, len(self.readers))
        self.check_counter_order()

    def require_no_cycle(self, rule, edges, node_count):
        cycle = find_short_cycle(edges)
        self.require(rule, not cycle, (self.book, [self.describe_reader(self.readers[node]) for node in cycle or ()]))
        self.checker.counts[rule] += node_count - 1

    def describe_reader(self, reader):
        reads = {name: self.decode_counter(name, value) or value if name in COUNTERS else value for name, value in reader.reads if not is_companion(name)}
        writes = [words[1] for words in self.attempts.get(reader.node, {}).get("operations", ())]
        return {"book": self.book, "id": reader.node, "kind": reader.kind, "start": reader.start, "end": reader.end, "reads": reads, "operations": writes}

    def check_outcome(self, call):
        outcome, attempts = call["outcome"], call["attempts"]
        writers = [attempt["id"] for attempt in attempts if attempt["id"] in self.committed]
        self.require("PAYMENT_AT_MOST_ONCE", len(writers) <= 1, call)
        if outcome == "OK":
            node = call.get("result") or attempts[-1]["id"]
            self.require("PAYMENT_OUTCOME", writers == [node] or not self.attempts[node]["operations"], call)
            self.acknowledged_at[node] = call["end"]
        elif outcome == "DUPLICATE":
            self.require("PAYMENT_OUTCOME", writers or any(attempt["planned"] and not attempt["operations"] for attempt in attempts), call)
            self.acknowledged_at.update(dict.fromkeys(writers, call["end"]))
        elif outcome == UNKNOWN:
            self.notes[f"OUTCOME_UNKNOWN payments, committed={bool(writers)}"] += 1
        elif self.require("PAYMENT_OUTCOME", not writers, call) and outcome in ("DECLINED", "CONDITION_FAILED"):
            self.acknowledged_at[attempts[-1]["id"]] = call["end"]
            # An attempt without operations has got an earlier attempt's stored decline from TXN.BEGIN.
            self.declined += [attempts[-1]["id"]] if outcome == "CONDITION_FAILED" and attempts[-1]["operations"] else []
        for attempt in attempts:
            is_committed, replies = attempt["id"] in self.committed, attempt["replies"]
            if attempt["error"] not in (None, UNKNOWN):
                self.require("PAYMENT_OUTCOME", not is_committed, call)
            if "exec" in call["kind"] and len(replies) > 1:
                self.require("RESEND_OUTCOME", set(replies) - TRANSIENT_CODES <= {"OK" if is_committed else "CONDITION_FAILED"}, call)
            elif len(replies) > 1 and attempt["planned"]:
                definite = set(replies) - {UNKNOWN}
                self.require("RESEND_OUTCOME", len(definite) <= 1 and (not attempt["operations"] or all((reply == "OK") == is_committed for reply in definite)), call)
            if "cancelled" in call and (attempt["planned"] or math.inf) > call["cancelled"]:
                self.require("CANCELLED_CALL", not is_committed, call)
        for expected, actual in call["repeats"]:
            self.require("REPEATED_REQUEST", actual == expected or actual in ({UNKNOWN} if expected == "ERR" else TRANSIENT_CODES), call)
        if "timeout_ms" in call:
            self.require("DEADLINE", call.get("first_end", call["end"]) - call["start"] <= call["timeout_ms"] * 10**6 + DEADLINE_GRACE_NS, call)

    def list_reads(self, node):
        """Returns the locking reads of node, and the values that its commit proved through conditions."""
        attempt = self.attempts[node]
        conditions = [words for words in attempt["operations"] if words[0] in ("IFEQ", "IFABSENT") and node in self.committed]
        return [tuple(read) for read in attempt["reads"]] + [(words[1], words[2] if words[0] == "IFEQ" else None) for words in conditions]

    def create_reader(self, node):
        call, reads = self.calls[node], self.list_reads(node)
        end = self.acknowledged_at.get(node, call["end"] if self.attempts[node]["reads"] else math.inf)
        return Reader(node, f"{call['role']}/{call['kind']}", self.attempts[node]["start"], end, reads, {name for name, _ in reads}, False)

    def build_versions(self):
        self.sequences = {name: [] for name in (*range(LANE_COUNT + 1), *COUNTERS)}
        self.successors, self.writers, settlements = {}, collections.defaultdict(set), []
        for node in sorted(self.committed, key=lambda node: self.attempts[node]["start"]):
            if self.calls[node]["lane"] >= 0:
                self.sequences[self.calls[node]["lane"]].append(node)
            reads = dict(self.list_reads(node))
            for _, name, value in (words for words in self.attempts[node]["operations"] if words[0] == "SET"):
                if name in COUNTERS:
                    settlements.append((split_counter(value)[0], name, node, reads[name]))
                elif not name.startswith("payer"):
                    self.writers[name].add(node)
                    if name in reads:
                        rival = self.successors.setdefault((name, reads[name]), node)
                        self.require("NO_LOST_UPDATE", rival == node, (self.book, name, rival, node))
        # The index of each epoch in its counter's sequence, and the lane counts before it.
        self.epochs = {(counter, 0): (0, [0] * (LANE_COUNT + 1)) for counter in COUNTERS}
        for epoch, counter, node, previous_value in sorted(settlements):
            previous = self.decode_counter(counter, previous_value)
            if self.require("NO_LOST_UPDATE", previous and previous[0] == len(self.sequences[counter]), (self.book, counter, node, previous)):
                self.sequences[counter].append(node)
                self.epochs[counter, epoch] = (len(self.sequences[counter]), previous[1])
        for writers in self.sequences.values():
            for first, second in zip(writers, writers[1:]):
                self.edges[first].append(second)
        self.indexes = {name: AcknowledgementIndex((self.acknowledged_at[node], index + 1) for index, node in enumerate(writers) if node in self.acknowledged_at)
                        for name, writers in self.sequences.items()}
        self.register_indexes = {name: AcknowledgementIndex((self.acknowledged_at[node], self.attempts[node]["start"]) for node in writers if node in self.acknowledged_at)
                                 for name, writers in self.writers.items()}
        self.positions = {node: index for writers in self.sequences.values() for index, node in enumerate(writers)}

    def decode_counter(self, counter, value):
        """Returns the number of settlements in value and its total count per lane, or None for an epoch that no commit wrote."""
        epoch, counts = split_counter(value)
        index, base_counts = self.epochs.get((counter, epoch), (None, ()))
        return None if index is None else (index, [base + count for base, count in zip(base_counts, counts)])

    def list_versions(self, name, value):
        """Returns the prefix length of each sequence in a counter's or payer's value, or None if no committed prefixes give it."""
        if name in COUNTERS:
            decoded = self.decode_counter(name, value)
            if not decoded or (name == "fee" and decoded[1].pop()):
                return None
            versions = dict(enumerate(decoded[1])) | {name: decoded[0]}
        else:
            versions = {int(name[-1]): -int(value or 0)}
        return versions if all(0 <= version <= len(self.sequences[sequence]) for sequence, version in versions.items()) else None

    def add_edge(self, source, target):
        if source is not None and target is not None and source != target:
            self.edges[source].append(target)

    def find_writer(self, sequence, version):
        return self.sequences[sequence][version - 1] if 0 < version <= len(self.sequences[sequence]) else None

    def require_current(self, rule, reader, name, is_current):
        if name in reader.current_names:
            self.require(rule, is_current, None if is_current else (name, self.describe_reader(reader)))
        elif not is_current:
            self.notes["stale later reads of a read-only transaction (documented)"] += 1

    def check_reader(self, reader):
        observed, detail = collections.defaultdict(list), LazyDetail(self, reader)
        for name, value in reader.reads:
            if name in COUNTERS or name.startswith("payer"):
                is_counter, versions = name in COUNTERS, self.list_versions(name, value)
                if not self.require("COUNTER_VALUE", versions, detail):
                    continue
                for sequence, version in versions.items():
                    observed[sequence].append(version)
                    self.add_edge(self.find_writer(sequence, version), reader.node)
                    self.add_edge(reader.node, self.find_writer(sequence, version + 1))
                is_current = all(version >= self.indexes[sequence].find_version(reader.start) for sequence, version in versions.items())
                self.require_current("COUNTER_CURRENT" if is_counter else "BOOK_KEY_CURRENT", reader, name, is_current)
                if is_counter:
                    newest_start = max((self.attempts[self.find_writer(*item)]["start"] for item in versions.items() if item[1]), default=0)
                    self.require("COUNTER_NO_FUTURE", newest_start < reader.end, detail)
                    self.counter_reads.append((reader, name, versions, newest_start))
            elif not is_companion(name) and self.require("BOOK_COMMITTED_READ", value is None or value in self.writers[name], detail):
                self.add_edge(value, reader.node)
                self.add_edge(reader.node, self.successors.get((name, value)))
                # The value is stale if another writer started after its acknowledgement, and was acknowledged before the read.
                newest_start = self.register_indexes[name].find_version(reader.start) if name in self.register_indexes else 0
                self.require_current("BOOK_KEY_CURRENT", reader, name, newest_start <= (self.acknowledged_at.get(value, math.inf) if value else 0))
        if any(len(versions) > 1 for versions in observed.values()):
            self.require("COUNTER_AGREES", all(len(set(versions)) == 1 for versions in observed.values()), detail)
        for name, value in reader.reads:
            # A memo may be put without a read. Its writer follows each credit that the reader also saw and that wrote the memo.
            if name.startswith("memo") and value in self.committed and int(name[-1]) in observed:
                earlier = reversed(self.sequences[int(name[-1])][:observed[int(name[-1])][0]])
                self.add_edge(next((node for node in earlier if node in self.writers[name]), None), value)
        if reader.kind in ("scan", "backup", "final"):
            companions = {name for name, _ in reader.reads if is_companion(name)}
            expected = {node for sequence, versions in observed.items() for node in self.sequences[sequence][:versions[0]]}
            differing = (companions - self.committed) | (expected ^ (companions & self.positions.keys()))
            self.require("COUNTER_RECORDS", not differing, (sorted(differing)[:5], detail))
            for node in self.committed - self.positions.keys():
                self.add_edge(*((node, reader.node) if node in companions else (reader.node, node)))

    def check_counter_order(self):
        for counter in COUNTERS:
            reads = [read for read in self.counter_reads if read[1] == counter]
            indexes = {sequence: AcknowledgementIndex((reader.end, versions.get(sequence, 0)) for reader, _, versions, _ in reads) for sequence in self.sequences}
            for reader, _, versions, newest_start in reads:
                detail = LazyDetail(self, reader)
                self.notes["counter reads by " + (reader.kind if reader.is_snapshot else reader.kind.split("/")[0])] += 1
                if counter in reader.current_names:
                    self.require("COUNTER_MONOTONIC", all(version >= indexes[sequence].find_version(reader.start) for sequence, version in versions.items()), detail)
                missing = [self.find_writer(sequence, version + 1) for sequence, version in versions.items()]
                gap = newest_start - min(self.acknowledged_at.get(node, math.inf) for node in missing)
                if gap > 0:
                    self.checker.reversed_reads.append((gap, self.describe_reader(reader)))
                if reader.is_snapshot and not self.checker.find_faults(newest_start - max(0, gap), newest_start):
                    self.require("SNAPSHOT_ORDER", gap <= CLOCK_DIFFERENCE_NS, detail)
                if not reader.is_snapshot and reader.reads[0][0] == counter and any(name.startswith(("payer", "memo")) for name, _ in reader.reads):
                    self.notes["transactions that locked a counter and then a key that credits write"] += 1
                    is_passed = any(self.acknowledged_at.get(node, math.inf) < self.attempts[reader.node]["planned"] for node in missing) if self.attempts[reader.node]["planned"] else False
                    self.notes["transactions that locked a counter and were passed by a credit"] += is_passed

    def find_floor(self, node):
        """Returns the index of the epoch, and the count of the last lane, from which a debit's floor holds."""
        epoch, counts = split_counter(int(self.attempts[node]["operations"][0][3]) + 64)
        index, base_counts = self.epochs.get(("merchant", epoch), (math.inf, [0] * LANE_COUNT))
        return index, base_counts[LANE_COUNT - 1] + counts[LANE_COUNT - 1] if counts[LANE_COUNT - 1] else 0

    def check_debit(self, node, version):
        floor_index, floor_count = self.find_floor(node)
        epoch_index = max(index for (counter, _), (index, counts) in self.epochs.items() if counter == "merchant" and counts[DEBIT_LANE] < version)
        is_funded = epoch_index >= floor_index
        if epoch_index == floor_index and floor_count:
            credit = self.find_writer(LANE_COUNT - 1, floor_count)
            is_funded = credit and self.attempts[credit]["start"] < self.acknowledged_at.get(node, math.inf)
            self.add_edge(credit, node)
        self.require("COUNTER_FLOOR", is_funded, (self.calls[node], floor_index, floor_count))

    def check_decline(self, node):
        """Requires that a condition or floor of node may have been false during its call."""
        call, words = self.calls[node], self.attempts[node]["operations"][0]

        def may_change(writer, successor):
            return (writer and self.acknowledged_at.get(writer, math.inf) > call["start"]) or (successor and self.attempts[successor]["start"] < call["end"])
        if call["role"] == "debit":
            floor_index, floor_count = self.find_floor(node)
            funders = [self.find_writer(LANE_COUNT - 1, floor_count), self.find_writer("merchant", floor_index + 1)]
            is_justified = floor_count and all(self.acknowledged_at.get(funder, math.inf) > call["start"] for funder in funders)
            for funder in funders:
                self.add_edge(node, funder)
        elif words[1] == "terms":
            value = words[2] if words[0] == "IFEQ" else None
            is_justified = may_change(value, self.successors.get(("terms", value)))
        elif words[0] == "IFEQ":
            versions = self.list_versions(words[1], words[2])
            is_justified = not versions or any(may_change(self.find_writer(sequence, version), self.find_writer(sequence, version + 1)) for sequence, version in versions.items())
        else:
            is_justified = words[0] == "IFABSENT"
        self.require("COUNTER_DECLINE", is_justified, call)


LazyDetail = collections.namedtuple("LazyDetail", "book_checker reader")


def encode_detail(detail):
    """Returns a violation's detail with each LazyDetail replaced by its reader's description."""
    if isinstance(detail, LazyDetail):
        return detail.book_checker.describe_reader(detail.reader)
    return [encode_detail(element) for element in detail] if isinstance(detail, (list, tuple)) else detail


def reports_kill(event):
    """An idempotent call names its own error inside OUTCOME_UNKNOWN, because another copy may commit."""
    return event["outcome"] == "KILLED" or (
        event["outcome"] == UNKNOWN and event["kind"] == "idempotent" and "this one failed with KILLED" in event["result"])


class Checker:
    def __init__(self, events):
        self.events = collections.defaultdict(list)
        for event in events:
            self.events[event["type"]].append(event)
        self.counts, self.violations, self.notes = collections.Counter(), collections.defaultdict(list), collections.Counter()
        self.final = next(event for event in self.events["scan"] if event["kind"] == "final")["result"]
        self.scans = [event for event in self.events["scan"] if event["outcome"] == "OK"]
        for event in events:
            if "outcome" in event:
                self.require("EXPECTED_ERROR", not event["outcome"].startswith(("UNEXPECTED", "ERR")), event)
        self.violations["SERVER_EXIT"] = self.events["exit"]
        self.check_registers()
        self.check_ledgers()
        self.check_wait_graphs()
        self.check_books()
        self.check_cancellations()

    def find_faults(self, start, end):
        return [fault for fault in self.events["fault"] if fault["start"] < end and start < fault["end"]]

    def require(self, rule, condition, detail):
        self.counts[rule] += 1
        if not condition:
            self.violations[rule].append(detail)
        return condition

    def check_registers(self):
        calls, self.direct_lock_counts = self.events["register"], collections.Counter()
        attempts = {attempt["id"]: attempt for call in calls for attempt in call["attempts"]}
        chains, versions = {}, {}
        for key in {key for attempt in attempts.values() for key in attempt["writes"]}:
            chain, writer = [], self.final.get(key)
            while writer is not None and self.require("KNOWN_WRITER", writer in attempts and key in attempts[writer]["writes"] and len(chain) <= len(attempts), (key, writer)):
                chain.append(writer)
                writer = dict(attempts[writer]["reads"])[key]
            chains[key] = [None] + chain[::-1]
            versions[key] = {writer: index for index, writer in enumerate(chains[key])}
        committed = {writer for chain in chains.values() for writer in chain[1:]}
        acknowledged_at, declined_at, calls_by_record = {}, {}, collections.defaultdict(list)
        for call in calls:
            if call["record_key"]:
                calls_by_record[call["record_key"]].append(call)
            if call["outcome"] == "OK":
                writer = call["result"]
                acknowledged_at[writer] = min(call["end"], acknowledged_at.get(writer, call["end"]))
                self.require("DURABLE", writer in committed or (writer in attempts and not attempts[writer]["writes"]), call)
            if call["outcome"] == "DECLINED":
                declined_at[call["result"]] = call["end"]
            if call["group"] == "ordered":
                self.require("NO_FALSE_DEADLOCK", "DEADLOCK" not in call["errors"], call)
            for attempt in call["attempts"]:
                if attempt["error"] not in (None, UNKNOWN) or call["outcome"] not in ("OK", UNKNOWN):
                    self.require("ABORTED", attempt["id"] not in committed, call)
                if attempt["error"] == UNKNOWN:
                    self.notes[f"OUTCOME_UNKNOWN attempts, idempotent={bool(call['record_key'])}, committed={attempt['id'] in committed}"] += 1
                self.direct_lock_counts[attempt.get("direct_lock_count"), attempt["id"] in committed] += 1
                is_reported = call["kind"] == "begin" or (call["outcome"] == "DECLINED" and call["result"] == attempt["id"])
                for key, writer in attempt["reads"]:
                    is_committed = writer in versions.get(resolve_mirror(key), {None})
                    if is_reported:
                        self.require("NO_DIRTY_READ", is_committed, call)
                    elif not is_committed:
                        self.notes["reads of an aborted write by an attempt that was not reported"] += 1
        for record_key, record_calls in calls_by_record.items():
            writers = {attempt["id"] for call in record_calls for attempt in call["attempts"]} & committed
            results = {call["result"] for call in record_calls if call["outcome"] == "OK"}
            self.require("AT_MOST_ONCE", len(writers | results) <= 1, record_calls)
            if any(call["outcome"] == "CONDITION_FAILED" for call in record_calls):
                self.require("STORED_RESULT", not (writers or results), record_calls)
            first_acknowledgement = min((call["end"] for call in record_calls if call["outcome"] == "OK"), default=None)
            for call in record_calls:
                if first_acknowledgement and call["start"] > first_acknowledgement:
                    self.require("STORED_RESULT", call["outcome"] not in ("DECLINED", "CONDITION_FAILED"), record_calls)
        edges = collections.defaultdict(list)

        def add_read_edges(node, reads, detail):
            for key, writer in reads:
                key = resolve_mirror(key)
                version = versions.get(key, {None: 0}).get(writer)
                if self.require("COMMITTED_READ", version is not None, (key, writer, detail)):
                    if writer is not None:
                        edges[writer].append(node)
                    if version + 1 < len(chains.get(key, ())) and chains[key][version + 1] != node:
                        edges[node].append(chains[key][version + 1])
        # A reported decline has validated its reads, so it is a transaction without writes.
        acknowledged_at.update(declined_at)
        self.notes["validated declines in STRICT_SERIALIZABLE"] = len(declined_at)
        transactions = committed | (acknowledged_at.keys() & attempts.keys())
        for writer in transactions:
            self.require("ATOMIC", all(writer in versions[key] for key in attempts[writer]["writes"]), attempts[writer])
            add_read_edges(writer, attempts[writer]["reads"], writer)

        def copy_with_real_time_edges():
            return add_real_time_edges(edges, {writer: attempts[writer]["start"] for writer in transactions},
                                       {writer: acknowledged_at[writer] for writer in transactions if writer in acknowledged_at})
        cycle = find_cycle(copy_with_real_time_edges())
        self.require("STRICT_SERIALIZABLE", not cycle, cycle)
        self.counts["STRICT_SERIALIZABLE"] = len(transactions)
        indexes = {key: AcknowledgementIndex((acknowledged_at[writer], version) for writer, version in versions[key].items() if writer in acknowledged_at) for key in chains}
        snapshots = [(event, event["result"], event["first_keys"]) for event in self.events["snapshot"] if event["outcome"] == "OK"]
        for event in self.scans:
            if event["prefix"] in ("", "reg:"):
                values = {key: None for key in chains} | {key: value for key, value in event["result"].items() if key.startswith("reg:")}
                snapshots.append((event, values, values))
                self.notes[f"register snapshots by {event['kind']}"] += 1
        for event, values, first_keys in snapshots:
            node = f"{event['kind']}@{event['start']}"
            add_read_edges(node, values.items(), node)
            for key, writer in values.items():
                register = resolve_mirror(key)
                if writer in versions.get(register, ()):
                    is_current = versions[register][writer] >= indexes[register].find_version(event["start"])
                    if key in first_keys:
                        self.require("CURRENT_READ", is_current, (node, key, writer))
                    elif not is_current:
                        self.notes["stale later reads of a read-only transaction (documented)"] += 1
        cycle = find_cycle(edges)
        self.require("SERIALIZABLE", not cycle, cycle)
        self.counts["SERIALIZABLE"] = len(transactions) + len(snapshots)
        cycle = find_cycle(copy_with_real_time_edges())
        if cycle:
            self.notes[f"a snapshot contradicts the real-time order of writers: {cycle}"] += 1

    def check_ledgers(self):
        transfers, snapshots = collections.defaultdict(dict), collections.defaultdict(list)
        for transfer in self.events["transfer"]:
            transfers[transfer["ledger"]][transfer["index"]] = transfer
        for event in self.scans:
            ledger_ids = transfers if event["prefix"] == "" else [int(event["prefix"].split(":")[1])] if event["prefix"].startswith("led:") else []
            views = {ledger: ([0] * ACCOUNT_COUNT, set()) for ledger in ledger_ids}
            for key, value in event["result"].items():
                if key.startswith("led:"):
                    _, ledger, name, _ = key.split(":")
                    balances, indexes = views[int(ledger)]
                    if name[0] == "a":
                        balances[int(name[1:])] = int(value)
                    else:
                        indexes.add(int(name[1:]))
            for ledger, (balances, indexes) in views.items():
                snapshots[ledger].append((event, balances, indexes))
        for ledger, by_index in transfers.items():
            committed = next(indexes for event, _, indexes in snapshots[ledger] if event["kind"] == "final")
            for event, balances, indexes in snapshots[ledger]:
                detail, expected = (ledger, event["kind"], event["start"], balances), [0] * ACCOUNT_COUNT
                for index in indexes:
                    expected[by_index[index]["source"]] -= by_index[index]["amount"]
                    expected[by_index[index]["target"]] += by_index[index]["amount"]
                self.require("BALANCES", balances == expected, (detail, expected))
                self.require("FLOOR", min(balances) >= FLOOR, detail)
                missing = [index for index, transfer in by_index.items() if transfer["outcome"] == "OK" and transfer["end"] < event["start"] and index not in indexes]
                self.require("CURRENT_LEDGER", not missing, (detail, missing))
            ordered = sorted((indexes for _, _, indexes in snapshots[ledger]), key=len) + [committed]
            self.require("ORDERED_SNAPSHOTS", all(first <= second for first, second in zip(ordered, ordered[1:])), ledger)
            for index, transfer in by_index.items():
                if transfer["outcome"] == UNKNOWN:
                    self.notes[f"OUTCOME_UNKNOWN transfers, committed={index in committed}"] += 1
                else:
                    self.require("TRANSFER_OUTCOME", (index in committed) == (transfer["outcome"] == "OK"), transfer)
                if transfer["outcome"] in ("CONDITION_FAILED", "DECLINED"):
                    others = [by_index[other] for other in committed]
                    minimum = sum(other["amount"] for other in others if other["target"] == transfer["source"] and other["outcome"] == "OK" and other["end"] < transfer["start"])
                    minimum -= sum(other["amount"] for other in others if other["source"] == transfer["source"] and other["start"] < transfer["end"])
                    self.require("JUSTIFIED_DECLINE", minimum - transfer["amount"] < FLOOR, (transfer, minimum))

    def check_wait_graphs(self):
        durations = collections.defaultdict(list)
        for graph in self.events["wait_graph"]:
            if graph["outcome"] != "OK":
                continue
            waits, kind = graph["result"], graph["kind"]
            victims = [wait for wait in waits if wait["outcome"] == "DEADLOCK"]
            if kind in ("chain", "ended_edge", "queue_order"):
                self.require("NO_FALSE_DEADLOCK", not victims, graph)
            for victim in victims:
                labels = [label for label, _ in victim["cycle"]]
                members = [(victim["member"] + step) % graph["member_count"] for step in range(graph["member_count"])]
                self.require("TRUE_CYCLE", labels == [f"m{member}" for member in members] and victim["end"] > graph["closed"] and len(victims) == 1, graph)
            first_end = min(wait["end"] for wait in waits)
            if kind in ("chain", "ended_edge") or first_end < graph["closed"]:
                continue
            # A graph that took its first locks during a pause and ended within it used only running servers.
            faults = [fault for fault in self.events["fault"] if fault["start"] < graph["closed"] + DEADLOCK_LIMIT_NS and graph["start"] < fault["end"]]
            is_in_pause = len(faults) == 1 and faults[0]["kind"] == "pause" and faults[0]["start"] + 10**8 < graph["start"]
            situation = "no fault" if not faults else "bystander paused" if is_in_pause else "other fault"
            durations[situation].append(first_end - graph["closed"])
            if situation != "other fault":
                self.require("BREAK_TIME", first_end - graph["closed"] <= DEADLOCK_LIMIT_NS, graph)
        for situation, values in durations.items():
            values.sort()
            self.notes[f"cycles with {situation} (p50 {values[len(values) // 2] / 1e6:.0f} ms, maximum {values[-1] / 1e6:.0f} ms)"] = len(values)

    def check_books(self):
        calls, snapshots, finals = collections.defaultdict(list), collections.defaultdict(list), {}
        self.reversed_reads = []
        for call in self.events["payment"]:
            calls[call["book"]].append(call)
        for event in self.events["book_snapshot"]:
            if event["outcome"] == "OK":
                snapshots[event["book"]].append(Reader(f"{event['kind']}@{event['start']}", event["kind"], event["start"], event["end"],
                                                       list(event["result"].items()), event["first_names"], True))
        names = [*COUNTERS, "note", "terms", *(f"{name}{lane}" for name in ("payer", "memo") for lane in range(LANE_COUNT))]
        for event in self.scans:
            books = calls if event["prefix"] == "" else [int(event["prefix"].split(":")[1])] if event["prefix"].startswith("pay:") else []
            views = {book: dict.fromkeys(names) for book in books}
            for key, value in event["result"].items():
                if key.startswith("pay:"):
                    _, book, _, name = key.split(":")
                    views[int(book)][name] = value
            for book, view in views.items():
                snapshots[book].append(Reader(f"{event['kind']}@{event['start']}", event["kind"], event["start"], event["end"], list(view.items()), view, True))
                finals.update({book: view} if event["kind"] == "final" else {})
        for book, book_calls in calls.items():
            BookChecker(self, book, book_calls, snapshots[book], finals[book])
        if self.reversed_reads:
            gap, reader = max(self.reversed_reads, key=lambda pair: pair[0])
            self.notes[f"counter reads with a commit but not one acknowledged before that began (at most {gap / 1e6:.1f} ms before: {reader})"] = len(self.reversed_reads)

    def check_cancellations(self):
        for event in self.events["blocked_commit"]:
            applied = [key in self.final for key in event["keys"]]
            outcome = event["result"]["commit"] if event["outcome"] == "OK" else "NOT_SENT"
            self.require("EXPECTED_ERROR", not outcome.startswith("UNEXPECTED"), event)
            self.require("CANCELLED_OUTCOME", all(applied) == any(applied) and (outcome == UNKNOWN or all(applied) == (outcome == "OK")), (event, applied))
            if event["outcome"] == "OK" and event["result"]["holder"] == "OK":
                # A fault may delay the cancellation until the lock is free.
                if not self.find_faults(event["start"], event["end"]):
                    self.require("CANCELLED_COMMIT", not any(applied), event)
                else:
                    self.notes[f"commits cancelled during a fault, applied={any(applied)}"] += 1
        targets = {prefix: event for event in self.events["kill_target"] for prefix in event["prefixes"]}
        for event in self.events["kill_target"]:
            applied = [prefix + index for prefix in event["prefixes"] for index in "01" if prefix + index in self.final]
            expected = [event["result"] + index for index in "01"] if event["outcome"] == "OK" else []
            self.require("KILL_OUTCOME", applied == expected or (event["outcome"] == UNKNOWN and len(applied) == 2), (event, applied))
            if reports_kill(event):
                self.require("KILL_OUTCOME", any(kill["prefix"] == event["prefixes"][-1] for kill in self.events["kill"]), event)
        for kill in self.events["kill"]:
            if kill["exit_code"] == 0:
                target = targets[kill["prefix"]]
                is_reported = reports_kill(target) and target["prefixes"][-1] == kill["prefix"]
                self.notes[f"killed transactions, reported as KILLED={is_reported}"] += 1
                self.require("KILLED", kill["prefix"] + "0" not in self.final and (is_reported or self.find_faults(target["start"], target["end"])), (kill, target))

    def check_coverage(self):
        for fault in self.events["fault"]:
            self.require("RECOVERED", fault["recovered"], fault)
        has_registers = not any(event.get("workloads") == "payments" for event in self.events["schedule"])
        for rule in ("DURABLE", "BALANCES", "CURRENT_READ", "TRUE_CYCLE", "AT_MOST_ONCE") * has_registers + (
                "COUNTER_CURRENT", "COUNTER_AGREES", "COUNTER_RECORDS", "COUNTER_FLOOR", "COUNTER_DECLINE", "RESEND_OUTCOME",
                "REPEATED_REQUEST", "CANCELLED_COMMIT", "DEADLINE", "KILLED"):
            self.require("COVERAGE", self.counts[rule] > 0, f"rule {rule} checked no case")
        self.require("COVERAGE", self.events["fault"], "no fault was injected")
        for name in {name for event in self.events["schedule"] for name in event["faults"]} - {fault["kind"] for fault in self.events["fault"]}:
            self.notes[f"fault {name} was scheduled, but the run ended first"] += 1
        totals = collections.Counter()
        for event in self.events["metric"]:
            totals[event["kind"]] += event["increase"]
        self.notes.update(totals)
        # Only a striped counter can merge.
        self.require("COVERAGE", totals["probekv_counters_merges_total"], "no striped counter was merged")
        if any(count is None for count, _ in self.direct_lock_counts):
            self.notes["direct locks were not counted; update Recorder.countDirectLocks"] += 1
        elif has_registers:
            direct_count = sum(total for (count, is_committed), total in self.direct_lock_counts.items() if count and is_committed)
            self.notes["register commits that carried a direct lock to their coordinator"] = direct_count
            self.require("COVERAGE", direct_count, "no commit had a direct lock")


def report_history(events):
    result = Checker(events)
    result.check_coverage()
    print("faults:", dict(collections.Counter(fault["kind"] for fault in result.events["fault"])))
    print("admin exit codes:", [(event["kind"], event["exit_codes"]) for event in result.events["admin"]])
    for note, count in sorted(result.notes.items()):
        print(f"note: {count} {note}")
    for rule in sorted(result.counts.keys() | result.violations.keys()):
        print(f"{rule:22}{result.counts[rule]:9} checked {len(result.violations[rule]):5} violations")
        for detail in result.violations[rule][:2]:
            print("   ", json.dumps(encode_detail(detail))[:2500])
    violation_count = sum(map(len, result.violations.values()))
    print(f"{'FAIL' if violation_count else 'PASS'}: {violation_count} violations in {result.counts['EXPECTED_ERROR']} operations")
    return int(violation_count > 0)


def encode_counter(epoch=0, *counts, debit_count=0):
    return str((epoch << EPOCH_SHIFT) + sum(count << 6 + 10 * lane for lane, count in enumerate(counts)) - debit_count)


def create_call(number, start_ms, end_ms, reads=None, operations=(), role="audit", lane=-1, **fields):
    """Returns a payment event of book 1 with the one attempt pNUMBER. An operation that is a name puts the attempt's id."""
    node = f"p{number}"
    attempt = {"id": node, "start": start_ms * 10**6, "planned": end_ms * 10**6 - 1, "reads": list((reads or {}).items()), "error": None,
               "operations": [["SET", words, node] if isinstance(words, str) else words for words in operations], "replies": fields.pop("replies", [])}
    return {"type": "payment", "kind": "run", "book": 1, "role": role, "lane": lane, "start": start_ms * 10**6, "end": end_ms * 10**6,
            "outcome": "OK", "attempts": [attempt], "repeats": [], "is_applied": fields.get("outcome", "OK") == "OK"} | fields


def create_credit(number, start_ms, end_ms, lane=0, reads=None, operations=(), **fields):
    return create_call(number, start_ms, end_ms, reads, [["ADD", "merchant", "1"], *operations], "credit", lane, **fields)


def create_snapshot(start_ms, end_ms, **values):
    return {"type": "book_snapshot", "kind": "get_all", "book": 1, "start": start_ms * 10**6, "end": end_ms * 10**6, "outcome": "OK", "result": values, "first_names": list(values)}


def create_history(*events, other_keys=(), **final_values):
    """Appends a final scan with the effects of the calls that have is_applied, in the given order, and then final_values."""
    values, counts = {}, [0] * (LANE_COUNT + 1)
    for call in (event for event in events if event.get("is_applied")):
        for attempt in (attempt for attempt in call["attempts"] if attempt["operations"]):
            values |= {attempt["id"]: "1"} | {words[1]: words[2] for words in attempt["operations"] if words[0] == "SET"}
            if call["lane"] >= 0:
                counts[call["lane"]] += 1
    values |= {f"payer{lane}": str(-counts[lane]) for lane in range(LANE_COUNT)}
    values |= {"merchant": encode_counter(0, *counts[:LANE_COUNT], debit_count=counts[DEBIT_LANE]), "fee": encode_counter(0, *counts[:LANE_COUNT])} | final_values
    result = {f"pay:1:{{1}}:{name}": value for name, value in values.items()} | dict.fromkeys(other_keys, "1")
    return [*events, {"type": "scan", "kind": "final", "prefix": "", "outcome": "OK", "start": 10**12, "end": 10**12 + 1, "result": result}]


def list_minimal_histories(is_wrong):
    """Returns (rule, description, history) triples. Each history is legal unless is_wrong, which makes one change to it.

    In the first group, credit p1 (20 to 30 ms) passes p2 (10 to 100 ms), which has locked and read "merchant". The legal
    histories are those of a store that commits p2 at a timestamp before p1.
    """
    def choose(legal, wrong):
        return wrong if is_wrong else legal

    def create_reader(operations=(), outcome="OK", **later_reads):
        return create_call(2, 10, 100, {"merchant": None} | later_reads, operations, outcome=outcome)

    def create_debit(outcome, floor_count):
        return create_call(2, 40, 50, None, [["ADDMIN", "merchant", "-1", str((floor_count << 36) - 64)]], "debit", DEBIT_LANE, outcome=outcome)

    credit, one, settle = create_credit(1, 20, 30), encode_counter(0, 1), [["SET", "merchant", encode_counter(1)]]
    memo_credit, settled = create_credit(1, 20, 30, reads={"payer0": None, "memo0": None}, operations=["memo0"]), encode_counter(1, 1)
    blocked = {"type": "blocked_commit", "keys": ["a", "b"], "start": 1, "end": 2, "outcome": "OK", "result": {"holder": "OK", "commit": UNKNOWN}}
    kill = {"type": "kill", "prefix": "k:", "exit_code": 0}
    target = {"type": "kill_target", "prefixes": ["k:"], "start": 1, "end": 2, "outcome": "KILLED", "result": "killed"}
    scan = {"type": "scan", "kind": "backup", "prefix": "", "outcome": "OK", "start": 21 * 10**6, "end": 29 * 10**6}
    return [
        ("COUNTER_AGREES", "passed reader sees the credit's debit", create_history(create_reader(payer0=choose(None, "-1")), credit)),
        ("COUNTER_AGREES", "passed reader declines on that debit", create_history(create_reader(outcome="DECLINED", payer0=choose(None, "-1")), credit)),
        ("COUNTER_AGREES", "passed reader sees the credit in the other counter", create_history(create_reader(fee=choose(None, one)), credit)),
        ("COUNTER_STRICT_ORDER", "passed reader sees the credit's put", create_history(create_reader(memo0=choose(None, "p1")), memo_credit)),
        ("COUNTER_STRICT_ORDER", "passed reader sees a reader of the credit",
         create_history(create_reader(note=choose(None, "p3")), credit, create_call(3, 25, 40, {"payer0": "-1", "note": None}, ["note"]))),
        ("COUNTER_STRICT_ORDER", "passed reader sees a writer that began after the credit",
         create_history(create_reader(note="p3"), credit, create_call(3, choose(25, 35), 40, {"note": None}, ["note"]))),
        ("COUNTER_STRICT_ORDER", "passed reader writes a key that the credit read",
         create_history(create_reader(["terms"], terms=None), create_credit(1, 20, 30, reads=choose({}, {"terms": None})))),
        ("COUNTER_STRICT_ORDER", "passed reader writes a key of the credit's condition",
         create_history(create_reader(["terms"], terms=None), create_credit(1, 20, 30, operations=choose([], [["IFABSENT", "terms"]])))),
        ("COUNTER_STRICT_ORDER", "passed reader writes a key that was read after the credit",
         create_history(create_reader(["note"], note=None), credit, create_call(3, choose(25, 35), 40, {"note": None}))),
        ("COUNTER_STRICT_ORDER", "passed reader's blind put replaces the credit's", create_history(create_reader(["memo0"]), memo_credit, memo0=choose("p1", "p2"))),
        ("COUNTER_STRICT_ORDER", "two passed readers order two credits differently",
         create_history(credit, create_credit(4, 20, 30, 1), create_call(2, 10, 100, {"merchant": one}), create_call(3, 10, 100, {"merchant": encode_counter(0, choose(1, 0), 1)}))),
        ("COUNTER_CURRENT", "passed settlement erases the credit", create_history(create_reader(settle), credit, merchant=choose(settled, encode_counter(1)))),
        ("COUNTER_VALUE", "settlement pays out the credit and keeps it",
         create_history(credit, create_call(2, 10, 100, {"merchant": one}, settle), merchant=choose(encode_counter(1), settled))),
        ("COUNTER_SERIALIZABLE", "snapshot has the credit but not the passed settlement",
         create_history(create_reader(settle), credit, create_snapshot(40, 110, merchant=choose(settled, one)), merchant=settled)),
        ("COUNTER_SERIALIZABLE", "snapshot has the debit but not the passed reader's put",
         create_history(create_reader(["note"], note=None), credit, create_snapshot(40, 110, payer0="-1", note=choose("p2", None)))),
        ("COUNTER_STRICT_ORDER", "floor debit is funded by a credit but precedes its passed settlement",
         create_history(create_credit(1, 20, 30, 3), create_call(3, 10, 100, {"merchant": encode_counter(0, 0, 0, 0, choose(1, 0), debit_count=1)}, settle),
                        create_debit("OK", 1), merchant=encode_counter(1, 0, 0, 0, choose(0, 1)))),
        ("NO_LOST_UPDATE", "two settlements read one balance",
         create_history(create_reader(settle), create_call(3, 10, 100, {"merchant": choose(encode_counter(1), None)}, [["SET", "merchant", encode_counter(2)]]), merchant=encode_counter(2))),
        ("COUNTER_CURRENT", "reader's timestamp precedes an earlier credit", create_history(create_credit(1, 1, choose(11, 9)), create_reader())),
        ("BOOK_KEY_CURRENT", "reader's timestamp precedes an earlier put", create_history(create_call(3, 1, choose(11, 9), {"note": None}, ["note"]), create_reader(note=None))),
        ("COUNTER_CURRENT", "snapshot misses an acknowledged credit", create_history(credit, create_snapshot(31, 40, merchant=choose(one, None)))),
        ("COUNTER_NO_FUTURE", "snapshot has a credit that began after it", create_history(credit, create_snapshot(1, choose(21, 19), merchant=one))),
        ("COUNTER_AGREES", "snapshot has a credit without its debit", create_history(credit, create_snapshot(21, 29, merchant=one, payer0=choose("-1", None)))),
        ("COUNTER_MONOTONIC", "a later snapshot lacks a credit", create_history(credit, create_snapshot(21, 22, merchant=one), create_snapshot(23, 24, merchant=choose(one, None)))),
        ("SNAPSHOT_ORDER", "snapshot has a credit but not a much earlier one",
         create_history(credit, create_credit(3, 600, 700, 1), create_snapshot(1, 800, merchant=encode_counter(0, choose(1, 0), 1)))),
        ("COUNTER_VALUE", "snapshot has an aborted credit", create_history(credit | {"outcome": "ABORTED", "is_applied": False}, create_snapshot(21, 29, merchant=choose(None, one)))),
        ("COUNTER_RECORDS", "backup has a companion without its credit", create_history(credit, scan | {"result": choose({}, {"pay:1:{1}:p1": "1"})})),
        ("COUNTER_FLOOR", "debit crosses its floor", create_history(create_credit(1, 20, 30, 3), create_debit("OK", choose(1, 2)))),
        ("COUNTER_DECLINE", "debit is declined without the stripes", create_history(create_credit(1, 20, 30, 3), create_debit("CONDITION_FAILED", choose(2, 1)))),
        ("COUNTER_CURRENT", "condition holds for an old value", create_history(credit, create_call(2, 40, 50, None, [["IFEQ", "merchant", choose(one, "0")]]))),
        ("COUNTER_DECLINE", "true condition fails", create_history(credit, create_call(2, 40, 50, None, [["IFEQ", "merchant", choose("0", one)]], outcome="CONDITION_FAILED"))),
        ("COUNTER_VALUE", "resent execute applies twice", create_history(credit, merchant=encode_counter(0, choose(1, 2)))),
        ("PAYMENT_AT_MOST_ONCE", "two attempts of one call commit",
         create_history(credit | {"outcome": UNKNOWN, "attempts": credit["attempts"] + choose([], create_credit(3, 25, 30)["attempts"])})),
        ("PAYMENT_OUTCOME", "commit applies after TXN_TIMEOUT", create_history(credit | {"outcome": choose(UNKNOWN, "TXN_TIMEOUT")})),
        ("PAYMENT_OUTCOME", "acknowledged credit is lost", create_history(credit | {"outcome": choose(UNKNOWN, "OK"), "is_applied": False})),
        ("RESEND_OUTCOME", "resent TXN.COMMIT gets another outcome", create_history(create_credit(1, 20, 30, kind="resp_token", replies=["OK", choose(UNKNOWN, "UNAVAILABLE")]))),
        ("RESEND_OUTCOME", "resent TXN.EXEC is declined", create_history(create_credit(1, 20, 30, kind="resp_exec", replies=["OK", choose("OK", "CONDITION_FAILED")]))),
        ("REPEATED_REQUEST", "other operations reuse a key", create_history(credit | {"repeats": [["IDEMPOTENCY_MISMATCH", choose("IDEMPOTENCY_MISMATCH", "OK")]]})),
        ("REPEATED_REQUEST", "a used key gets a token", create_history(credit | {"repeats": [["DUPLICATE", choose("UNAVAILABLE", "OK")]]})),
        ("CANCELLED_CALL", "cancelled function commits", create_history(credit | {"outcome": UNKNOWN, "cancelled": choose(30, 25) * 10**6})),
        ("DEADLINE", "call outlasts its deadline", create_history(create_credit(1, 20, choose(280, 1100), timeout_ms=10))),
        ("CANCELLED_COMMIT", "waiting commit applies after its cancellation", create_history(credit, blocked, other_keys=choose("", "ab"))),
        ("CANCELLED_OUTCOME", "cancelled commit applies in part", create_history(credit, blocked, other_keys=choose("", "a"))),
        ("KILLED", "killed transaction commits", create_history(credit, kill, target, other_keys=choose([], ["k:0", "k:1"]))),
        ("KILLED", "killed transaction is retried", create_history(credit, kill, target | choose({}, {"prefixes": ["k:", "l:"], "outcome": "OK", "result": "l:"}), other_keys=choose([], ["l:0", "l:1"]))),
    ]


def plant_minimal_anomalies():
    """Requires that each legal history has no violation, and that its changed copy violates the named rule."""
    failure_count, pairs = 0, list(zip(list_minimal_histories(False), list_minimal_histories(True)))
    for (rule, description, legal), (_, _, wrong) in pairs:
        false_alarms = [name for name, details in Checker(legal).violations.items() if details]
        result = f"FALSE ALARM {false_alarms}" if false_alarms else "caught" if Checker(wrong).violations[rule] else "MISSED"
        failure_count += result != "caught"
        print(f"{rule:22}{description:70}{result}")
    print(f"caught {len(pairs) - failure_count} of {len(pairs)} anomalies in minimal histories, and accepted their legal copies")
    return int(failure_count > 0)


def plant_anomalies(path):
    """Corrupts a real history once per rule, and requires that rule to report more violations."""
    events = [event for event in load_history(path) if event["type"] not in ("payment", "book_snapshot") and not event.get("prefix", "").startswith("pay:")]
    for event in events:
        if event["type"] == "scan" and event["outcome"] == "OK":
            event["result"] = {key: value for key, value in event["result"].items() if not key.startswith("pay:")}
    baseline = Checker(events).violations

    def find_event(event_type, predicate=lambda event: True, outcome="OK"):
        matches = [event for event in events if event["type"] == event_type and event.get("outcome") == outcome and predicate(event)]
        return matches[len(matches) // 2]

    def find_write(predicate=lambda call: True):
        return find_event("register", lambda call: call["attempts"] and call["attempts"][-1]["id"] == call["result"] and call["attempts"][-1]["writes"] and predicate(call))

    def clone_call(call, **changes):
        return call | {"attempts": [call["attempts"][-1] | {"id": "planted"}], "result": "planted"} | changes

    write, idempotent = find_write(lambda call: not call["record_key"]), find_write(lambda call: call["record_key"])
    pair = find_write(lambda call: len(call["attempts"][-1]["writes"]) == 2)["attempts"][-1]
    snapshot, ring = find_event("snapshot"), find_event("wait_graph", lambda graph: graph["kind"] == "ring" and any(wait["cycle"] for wait in graph["result"]))
    ledger = find_event("scan", lambda event: event["prefix"].startswith("led:") and len(event["result"]) > 30)
    account_key, transfer = next(key for key in ledger["result"] if ":a" in key), find_event("transfer")
    read_only = [write["attempts"][-1] | {"id": "planted", "writes": [], "start": write["end"] + 1}]
    fractured = {pair["writes"][0]: pair["id"], pair["writes"][1]: dict(pair["reads"])[pair["writes"][1]]}
    register = write["attempts"][-1]["writes"][0]
    plants = [
        ("DURABLE", "lost update", clone_call(write)),
        ("ABORTED", "aborted write applied", write | {"outcome": "UNAVAILABLE"}),
        ("AT_MOST_ONCE", "two commits of one key", write | {"record_key": idempotent["record_key"]}),
        ("STORED_RESULT", "replay declined", idempotent | {"start": idempotent["end"] + 1, "outcome": "DECLINED", "attempts": []}),
        ("NO_DIRTY_READ", "exception from an aborted write", clone_call(write, outcome="DECLINED", attempts=[read_only[0] | {"reads": [[register, "aborted"]]}])),
        ("STRICT_SERIALIZABLE", "stale locking read", clone_call(write, attempts=read_only, end=write["end"] + 2)),
        ("STRICT_SERIALIZABLE", "decline from a stale read", clone_call(write, attempts=read_only, end=write["end"] + 2, outcome="DECLINED")),
        ("SERIALIZABLE", "fractured snapshot", snapshot | {"result": fractured, "first_keys": [], "start": 1}),
        ("CURRENT_READ", "stale snapshot", snapshot | {"result": {register: dict(write["attempts"][-1]["reads"])[register]}, "first_keys": [register], "start": write["end"] + 1}),
        ("BALANCES", "partial transfer", ledger | {"result": ledger["result"] | {account_key: str(int(ledger["result"][account_key]) + 1)}}),
        ("FLOOR", "overdraft", ledger | {"result": ledger["result"] | {account_key: "-101"}}),
        ("CURRENT_LEDGER", "stale scan", ledger | {"result": {}}),
        ("TRANSFER_OUTCOME", "lost transfer", transfer | {"index": 999}),
        ("JUSTIFIED_DECLINE", "false decline", transfer | {"index": 999, "start": 0, "end": 1, "outcome": "CONDITION_FAILED"}),
        ("JUSTIFIED_DECLINE", "false exception of a function", transfer | {"index": 999, "start": 0, "end": 1, "outcome": "DECLINED"}),
        ("NO_FALSE_DEADLOCK", "victim of a chain", ring | {"kind": "chain"}),
        ("TRUE_CYCLE", "victim before the cycle closed", ring | {"closed": ring["end"]}),
        ("BREAK_TIME", "slow detection", ring | {"start": 0, "closed": 1}),
    ]
    missed_count = 0
    for rule, description, event in plants:
        is_caught = len(Checker(events + [event]).violations[rule]) > len(baseline[rule])
        missed_count += not is_caught
        print(f"{rule:22}{description:34}{'caught' if is_caught else 'MISSED'}", flush=True)
    print(f"caught {len(plants) - missed_count} of {len(plants)} planted anomalies")
    return int(missed_count > 0)


if __name__ == "__main__":
    if "--plant" in sys.argv:
        sys.exit(max([plant_minimal_anomalies()] + [plant_anomalies(path) for path in sys.argv[1:] if path != "--plant"]))
    sys.exit(report_history(load_history(sys.argv[1])))
