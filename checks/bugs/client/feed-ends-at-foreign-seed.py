# resources: cpus=1 memory_gb=2.5 seconds=30 tmpfs

"""`changes` must wait out a pause of its cluster, also if a minority of its seeds is in another cluster."""
import signal, subprocess, time

from checks.harness.java import create_environment
from checks.harness.local_cluster import LocalCluster
from checks.harness.script import IS_CONTROL, run_script


def check():
    with LocalCluster() as own, LocalCluster("--servers", 1, port_offset=100) as other:
        own.run_command("feed", "--connect", own.addresses, "--retention", "1h")
        addresses = own.addresses if IS_CONTROL else f"{own.addresses},{other.addresses}"
        process = subprocess.Popen([own.launcher, "changes", "--connect", addresses], env=create_environment(),
                                   stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        try:
            assert "resolved" in process.stdout.readline()
            for index in range(3):
                own.send_signal(index, signal.SIGSTOP)
            time.sleep(8)
            for index in range(3):
                own.send_signal(index, signal.SIGCONT)
            time.sleep(3)
            exit_code = process.poll()
        finally:
            process.kill()
        return exit_code is not None, f"exit code of changes: {exit_code} {process.communicate()[1].strip()}"


run_script(check)
