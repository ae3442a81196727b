# resources: cpus=3 memory_gb=1.5 seconds=30

"""After a leader change, one commit's lock wait again fails unrelated Java scans and blocks the start of a backup.

--control kills no server.
"""
import asyncio, signal, subprocess, time
from pathlib import Path

from checks.harness.async_resp import begin_transaction, open_connection, run_async_script
from checks.harness.script import IS_CONTROL
from checks.harness.slots import find_shard_key

SCAN_SOURCE = """
import io.probekv.client.*;

public class ScanReports {
  public static void main(String[] args) {
    int[] entryCount = {0};
    try (ProbeKvClient client = ProbeKvClient.connect(args[0]);
        Transaction txn = client.beginTransaction(TransactionOptions.READ_ONLY)) {
      txn.scan("report:", entry -> {
        entryCount[0]++;
        java.util.concurrent.locks.LockSupport.parkNanos(300_000);
      });
      System.out.println("complete: " + entryCount[0] + " keys");
    } catch (ProbeKvException e) {
      System.out.println("failed after " + entryCount[0] + " keys: " + e.getMessage());
    }
  }
}
"""


async def run_case(cluster):
    await asyncio.sleep(2)
    shards = cluster.spread_leaders()
    port = cluster.ports[0]
    connection = await open_connection(port)
    for start in range(0, 10_000, 500):
        await connection.call_checked("MSET", *(part for index in range(start, start + 500) for part in (f"report:{index}", 1)))
    assert any(shard["leader_id"] == 3 for shard in shards), "server 3 leads no shard"
    account = find_shard_key(next(shard for shard in shards if shard["leader_id"] == 1), "account")
    holder = await begin_transaction(port, "GETFORUPDATE", account)
    writer = await begin_transaction(port, "LOCKTIMEOUT", 25_000)
    receipts = [part for shard in shards for part in ("SET", find_shard_key(shard, "receipt"), 1)]
    commit = asyncio.create_task(writer.call("TXN.COMMIT", "SET", account, 1, *receipts))
    await asyncio.sleep(0.5)
    if not IS_CONTROL:
        cluster.send_signal(2, signal.SIGKILL)
    await asyncio.sleep(3)
    source_path = Path(cluster.root, "ScanReports.java")
    source_path.write_text(SCAN_SOURCE)
    root = Path(cluster.launcher).resolve().parent.parent
    class_path = f"{root / ('probekv-cli/target/lib' if (root / 'pom.xml').exists() else 'lib')}/*"
    scan = asyncio.create_task(asyncio.to_thread(
        subprocess.run, ["java", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", class_path, source_path, cluster.addresses],
        capture_output=True, text=True, timeout=60, check=True))
    assert not commit.done(), f"the commit ended early: {commit.result()}"
    start_time = time.monotonic()
    await asyncio.to_thread(cluster.run_command, "backup", "--connect", cluster.addresses, cluster.root + "/backup")
    duration, has_awaited_commit = time.monotonic() - start_time, commit.done()
    scan_result = (await scan).stdout.strip()
    holder.close()
    return has_awaited_commit or scan_result.startswith("failed"), (
        f"the backup took {duration:.1f} s, and ended {'after' if has_awaited_commit else 'during'} the lock wait; scan {scan_result}")


run_async_script(run_case, "--servers", 3, "--shards", 6, "--server-option", "no-balancing=true")
