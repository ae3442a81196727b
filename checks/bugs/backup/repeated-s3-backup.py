# resources: cpus=1 memory_gb=1.5 seconds=25

"""A backup contains every commit that was acknowledged before the command started, and is never replaced once complete.

A backup to s3:// fails on a refusal of the object store. After a payment the same command runs again, and then a third
time. --control omits the first, failed command.
"""

from checks.harness.local_cluster import LocalCluster
from checks.harness.mock_s3 import MockS3
from checks.harness.resp import Connection
from checks.harness.script import IS_CONTROL, Result, require_setup, run_script

LOCATION = "s3://backups/before-migration"


def check_promise() -> Result:
    with (
        MockS3(80) as store,
        LocalCluster("--servers", 1, *store.server_options, heap_mb=384) as source,
        LocalCluster("--servers", 1, *store.server_options, heap_mb=384, port_offset=50) as target,
    ):
        arguments = ("backup", "--connect", source.addresses, LOCATION)
        connection = Connection(source.ports[0])
        connection.call_until_success("SET", "balance", 100)
        if not IS_CONTROL:
            store.is_upload_denied = lambda name: "/ranges/" in name
            require_setup(source.run_command(*arguments, check=False)[0], "a failed backup")
            store.is_upload_denied = lambda _: False
        connection.call_checked("TXN.EXEC", "payment:1", "ADD", "balance", 500)
        expected = connection.scan_keys()
        source.run_command(*arguments)
        third_output = source.run_command(*arguments, check=False)[1]
        target.run_command("restore", "--connect", target.addresses, LOCATION)
        restored = Connection(target.ports[0]).scan_keys()
        return (
            restored != expected or "already has a backup" not in third_output,
            f"restored {restored}, acknowledged {expected}; the third command printed '{third_output}'",
        )


run_script(check_promise)
