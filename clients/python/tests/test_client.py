"""Tests the installed package on a server with TLS. checks.packages sets the PROBEKV_ variables."""

import os
import signal
import socket
import socketserver
import subprocess
import threading
import time
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path

from probekv import Client, Credentials, Operations, Outcome, ProbeKvError, ScanBounds, TransactionOptions, divide_slots
from probekv.locks import ProcessLock

ADDRESS = os.environ["PROBEKV_RESP_ADDRESS"]
USERS = Path(os.environ["PROBEKV_USERS"])
# It has a RESP frame, a keyword and the suffix of an error.
TEXT = "\ufeffçà 支付 🙂\r\n*1\r\n$4\r\nQUIT\r\n DEL x (operation 7)"


def create_client(credentials):
    return Client(ADDRESS, credentials=credentials, failover_timeout_seconds=60)


class LoadBalancerHandler(socketserver.StreamRequestHandler):
    """A connection leads to a stopping server if it was opened before server.is_stopping was set."""

    def handle(self):
        is_old = not self.server.is_stopping
        while header := self.rfile.readline():
            name = [self.rfile.readline() for _ in range(2 * int(header[1:]))][1].strip()
            if is_old and self.server.is_stopping:
                self.wfile.write(self.server.refusal)
            else:
                self.wfile.write(b"*1\r\n$5\r\ntoken\r\n" if name == b"TXN.BEGIN" else b"+OK\r\n")


class LoadBalancerTest(unittest.TestCase):
    def connect_to_stopping_server(self, refusal):
        """Returns a client with three idle connections, each of which answers every command with refusal."""
        server = self.enterContext(socketserver.ThreadingTCPServer(("127.0.0.1", 0), LoadBalancerHandler))
        server.daemon_threads, server.is_stopping, server.refusal = True, False, refusal
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.shutdown)
        address = f"127.0.0.1:{server.server_address[1]}"
        client = self.enterContext(Client(address, routes_to_leaders=False, failover_timeout_seconds=60))
        client.run_idempotent("a", lambda _: client.run_idempotent("b", lambda _: client.execute("c", Operations())))
        server.is_stopping = True
        return client

    def test_retry_after_a_shutdown_refusal_opens_a_connection(self):
        options = TransactionOptions(max_attempts=2)
        for refusal in (
            b"-UNAVAILABLE server 4 is shutting down; begin again with RETRY token\r\n",
            b"-OUTCOME_UNKNOWN another copy of the request may commit; this one failed with UNAVAILABLE "
            b"server 4 was removed from the cluster, and is shutting down\r\n",
        ):
            with self.subTest(refusal=refusal, call="execute"):
                client = self.connect_to_stopping_server(refusal)
                self.assertEqual(client.execute("key", Operations(), options, result="OK"), "OK")
            with self.subTest(refusal=refusal, call="run_idempotent"):
                client = self.connect_to_stopping_server(refusal)
                self.assertEqual(client.run_idempotent("key", lambda _: 1, options), Outcome(False, 1))

    def test_unavailable_shard_closes_no_connection(self):
        client = self.connect_to_stopping_server(b"-UNAVAILABLE shard 1 has no leader\r\n")
        with self.assertRaisesRegex(ProbeKvError, "shard 1 has no leader"):
            client.execute("key", Operations(), TransactionOptions(max_attempts=5))


class ClientTest(unittest.TestCase):
    def setUp(self):
        self.client = self.enterContext(create_client(Credentials.from_directory(USERS / "writer")))
        self.tag = f"{{{uuid.uuid4()}}}"
        self.balance, self.payment = f"{self.tag}:balance", f"{self.tag}:payment"

    @contextmanager
    def expect_error(self, code):
        with self.assertRaises(ProbeKvError) as caught:
            yield caught
        self.assertEqual(caught.exception.code, code, caught.exception)

    def write(self, operations):
        self.client.execute(f"record:{uuid.uuid4()}", operations)

    def test_execute_returns_the_first_result_to_a_rebuilt_repeat(self):
        options = TransactionOptions(digest="5", record_expiry=datetime.now(UTC) + timedelta(days=1), trace_id="t")
        for result in (TEXT, "second"):
            operations = Operations().add(self.balance, 5).put(self.tag, result)
            self.assertEqual(self.client.execute(self.payment, operations, options, result=result), TEXT)
        self.assertEqual(self.client.get_all([self.balance, self.tag]), ["5", TEXT])
        self.assertEqual(self.client.get_outcome(self.payment), "COMMITTED")
        with self.expect_error("IDEMPOTENCY_MISMATCH"):
            self.client.execute(self.payment, operations, TransactionOptions(digest="6"))

    def test_decline_names_its_operation_and_is_final(self):
        operations = Operations().if_absent(self.tag).add(self.balance + TEXT, -5, floor=0)
        for _ in range(2):
            with self.expect_error("CONDITION_FAILED") as caught:
                self.client.execute(self.payment, operations)
            self.assertEqual(caught.exception.operation_index, 1)
            self.write(Operations().add(self.balance + TEXT, 100))
        self.assertEqual(self.client.get_outcome(self.payment), "DECLINED")

    def test_expired_request_is_not_retried(self):
        options = TransactionOptions(record_expiry=datetime(2020, 1, 1, tzinfo=UTC))
        with self.expect_error("OUTCOME_UNKNOWN") as caught:
            self.client.execute(self.payment, Operations().add(self.balance, 1), options)
        self.assertTrue(caught.exception.is_permanent)
        with self.expect_error("OUTCOME_UNKNOWN") as caught:
            self.client.run_idempotent(self.payment, lambda txn: txn.add(self.balance, 1), options)
        self.assertTrue(caught.exception.is_permanent)
        self.assertIsNone(self.client.get(self.balance))

    def test_run_idempotent_commits_once_and_stores_a_decline(self):
        def credit_account(txn):
            txn.put_int(self.balance, txn.get_int(self.balance) + 2**62)
            return txn.get_int(self.balance)

        options = TransactionOptions(initial_locks=[self.balance], label="credit")
        self.assertEqual(self.client.run_idempotent(self.payment, credit_account, options), Outcome(False, 2**62))
        self.assertEqual(self.client.run_idempotent(self.payment, credit_account, options), Outcome(True, None))
        for function in (lambda txn: txn.add(self.balance, 1).decline("no funds"), credit_account):
            with self.expect_error("CONDITION_FAILED") as caught:
                self.client.run_idempotent(self.payment + "2", function)
            self.assertEqual(caught.exception.detail, "no funds")
        self.assertEqual(self.client.get_int(self.balance), 2**62)

    def test_transaction_reads_its_writes(self):
        binary_key = self.tag.encode() + b"\xff"
        self.write(Operations().put_int(self.balance, 7).put(self.tag, "old"))

        def run_writes(txn):
            txn.add(self.balance, 1).add(self.balance, 2).delete(self.tag).put(binary_key, b"\xfe", ttl_seconds=3600)
            return txn.get_all_bytes([self.balance, self.tag, binary_key], for_update=True)

        self.assertEqual(self.client.run_transaction(run_writes), [b"10", None, b"\xfe"])
        self.assertEqual(self.client.get_all_bytes([self.balance, self.tag, binary_key]), [b"10", None, b"\xfe"])
        self.assertRaises(UnicodeDecodeError, self.client.get, binary_key)

    def test_exception_of_the_function_commits_nothing(self):
        def raise_error(txn):
            txn.put(self.balance, txn.get(self.balance, for_update=True) or "1")
            raise ProbeKvError("ABORTED", "from another call")

        for run in (self.client.run_transaction, lambda function: self.client.run_idempotent(self.payment, function)):
            with self.assertRaisesRegex(ProbeKvError, "^ABORTED from another call$"):
                run(raise_error)
        self.assertRaises(TypeError, self.client.run_idempotent, self.payment, lambda txn: (yield))
        self.assertEqual(self.client.run_idempotent(self.payment, lambda txn: txn.get(self.balance)).is_repeat, False)
        self.assertIsNone(self.client.get(self.balance))

    def test_deadlock_victim_is_retried_although_it_catches_the_error(self):
        barrier, attempts = threading.Barrier(2, timeout=120), []

        def increment_both(keys):
            def run_attempt(txn):
                attempts.append(keys)
                txn.put_int(keys[0], txn.get_int(keys[0], for_update=True) + 1)
                if attempts.count(keys) == 1:
                    barrier.wait()
                with suppress(ProbeKvError):
                    txn.put_int(keys[1], txn.get_int(keys[1], for_update=True) + 1)

            self.client.run_transaction(run_attempt)

        with ThreadPoolExecutor() as threads:
            list(threads.map(increment_both, [(self.tag, self.balance), (self.balance, self.tag)]))
        self.assertGreater(len(attempts), 2)
        self.assertEqual(self.client.get_all([self.tag, self.balance]), ["2", "2"])

    def test_deadline_ends_a_lock_wait(self):
        def hold_lock(txn):
            txn.get(self.balance, for_update=True)
            options = TransactionOptions(timeout_seconds=0.2)
            with self.expect_error("TXN_TIMEOUT"):
                self.client.run_transaction(lambda other: other.get(self.balance), options)
            with self.expect_error("OUTCOME_UNKNOWN"):
                self.client.execute(self.payment, Operations().put(self.balance, "1"), options)

        self.client.run_transaction(hold_lock)

    def test_no_commit_is_sent_after_the_deadline(self):
        def add_after_delay(txn):
            time.sleep(0.3)
            txn.add(self.balance, 1)

        with self.expect_error("TXN_TIMEOUT") as caught:
            self.client.run_transaction(add_after_delay, TransactionOptions(timeout_seconds=0.2))
        self.assertIn("before TXN.BEGIN was sent", caught.exception.detail)
        self.assertIsNone(self.client.get(self.balance))

    def test_exception_of_a_signal_handler_ends_a_lock_wait(self):
        def raise_error(*_):
            raise TimeoutError("from the handler")

        def hold_lock(txn):
            txn.get(self.balance, for_update=True)
            for run in (
                self.client.run_transaction,
                lambda function: self.client.run_idempotent(self.payment, function),
            ):
                signal.setitimer(signal.ITIMER_REAL, 0.3)
                with self.assertRaisesRegex(TimeoutError, "from the handler"):
                    run(lambda other: other.get(self.balance))

        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, raise_error))
        self.client.run_transaction(hold_lock)

    def test_exception_of_a_signal_handler_ends_a_connect(self):
        def raise_error(*_):
            raise TimeoutError("from the handler")

        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, raise_error))
        silent_server = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        client = self.enterContext(Client(f"127.0.0.1:{silent_server.getsockname()[1]}", failover_timeout_seconds=60))
        signal.setitimer(signal.ITIMER_REAL, 0.3)
        self.assertRaisesRegex(TimeoutError, "from the handler", client.get, self.balance)

    def test_forked_process_does_not_inherit_a_held_lock(self):
        lock = ProcessLock()
        with lock.get_lock():
            if (pid := os.fork()) == 0:
                os._exit(0 if lock.get_lock().acquire(blocking=False) else 1)
            self.assertFalse(lock.get_lock().acquire(blocking=False))
        self.assertEqual(os.waitpid(pid, 0)[1], 0)

    def test_long_decline_is_stored(self):
        for function in (lambda txn: txn.decline("支" * 43), lambda txn: txn.add(self.balance, 1)):
            with self.expect_error("CONDITION_FAILED") as caught:
                self.client.run_idempotent(self.payment, function)
            self.assertIn("支" * 42, caught.exception.detail)

    def test_false_condition_names_its_operation(self):
        with self.expect_error("CONDITION_FAILED") as caught:
            self.write(Operations().add(self.balance, 1).if_exists(self.tag))
        self.assertEqual(caught.exception.operation_index, 1)

    def test_failure_of_the_client_does_not_deny_a_commit(self):
        operations = Operations().add(self.balance, 1)
        self.client.execute(self.payment, operations)
        self.client.close()
        for client in (
            self.client,
            self.enterContext(create_client(Credentials(ca_file=os.environ["PROBEKV_OTHER_CA"]))),
        ):
            with self.expect_error("OUTCOME_UNKNOWN") as caught:
                client.execute(self.payment, operations)
            self.assertEqual(caught.exception.own_code, "ERR")

    def test_feed_from_now_starts_at_the_subscription(self):
        self.assertNotEqual(self.client.subscribe("$").cursor, "$")

    def test_scans_and_snapshots(self):
        keys = [f"{self.tag}:{index:02}" for index in range(25)]
        prefix = uuid.uuid4().hex
        spread_keys = [f"{prefix}:{index:02}" for index in range(25)]
        operations = Operations()
        for key in keys + spread_keys:
            operations.put(key, TEXT)
        self.write(operations)
        subprocess.run([os.environ["PROBEKV_CREATE_SNAPSHOT"], prefix], check=True, capture_output=True)
        self.write(Operations().delete(spread_keys[0]))

        bounds = ScanBounds(start=keys[3], end=keys[20], reverse=True)
        entries = self.client.run_transaction(
            lambda txn: list(txn.scan(self.tag, bounds, page_size=4)), TransactionOptions(read_only=True)
        )
        self.assertEqual([(entry.key, entry.value) for entry in entries], [(key, TEXT) for key in keys[19:2:-1]])
        found_keys = []
        for cursor in divide_slots(3):
            while cursor:
                page = self.client.scan_snapshot(prefix, prefix, cursor, page_size=4)
                found_keys += [entry.key for entry in page.entries]
                cursor = page.next_cursor
        self.assertEqual(sorted(found_keys), spread_keys)
        with self.expect_error("ERR"):
            self.client.scan_snapshot("missing", prefix)

    def test_feed_resumes_at_a_cursor(self):
        def read_writes(subscription):
            deadline = time.monotonic() + 120
            while not (batch := subscription.poll()).commits:
                self.assertLess(time.monotonic(), deadline)
            return [(write.op, write.key, write.value_bytes, write.delta) for write in batch.commits[0].writes]

        subscription = self.client.subscribe(prefixes=[self.tag])
        self.write(Operations().add(self.balance, 2**62 + 1))
        self.assertEqual(read_writes(subscription), [("add", self.balance, None, 2**62 + 1)])
        self.write(Operations().put(self.tag + TEXT, b"\xff"))
        resumed = self.client.subscribe(subscription.cursor, prefixes=[self.tag])
        self.assertEqual(read_writes(resumed), [("put", self.tag + TEXT, b"\xff", None)])

    def test_users(self):
        ca_file, password = USERS / "reader/ca.crt", (USERS / "reader/password").read_text().strip()
        with create_client(Credentials(ca_file=ca_file, user="reader", password=password)) as reader:
            self.assertIsNone(reader.get(self.balance))
            with self.expect_error("ERR"):
                reader.execute(self.payment, Operations().add(self.balance, 1))
        for credentials in (
            Credentials(ca_file=ca_file, user="reader", password="wrong"),
            Credentials(ca_file=ca_file),
            Credentials(ca_file=os.environ["PROBEKV_OTHER_CA"], user="reader", password=password),
        ):
            with create_client(credentials) as client, self.expect_error("ERR"):
                client.get(self.balance)

    def test_invalid_arguments(self):
        self.assertRaises(TypeError, Operations().add, "key", 1.5)
        self.assertRaises(ValueError, Operations().add, "key", 2**63)
        self.assertRaises(ValueError, Operations().put, "key", "\ud800")
        self.assertRaises(TypeError, self.client.get_all, "key")
        self.assertRaises(ValueError, Client, "db1")
        self.assertRaises(ValueError, TransactionOptions, record_expiry=datetime(2030, 1, 1))
        with self.expect_error("ERR"):
            self.write(Operations().put("k" * 5000, "1"))
        self.client.close()
        with self.expect_error("ERR"):
            self.client.get("key")


if __name__ == "__main__":
    unittest.main()
