"""`changes` must wait out a pause of its cluster, also if a minority of its seeds is in another cluster."""
from common import *


def check():
    with Cluster() as own, Cluster("--servers", 1, base_port=int(sys.argv[2]) + 100) as other:
        own.run_cli("feed", "--connect", own.addresses, "--retention", "1h")
        addresses = own.addresses if IS_CONTROL else f"{own.addresses},{other.addresses}"
        process = subprocess.Popen([own.launcher, "changes", "--connect", addresses], env=create_command_environment(),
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


run_main(check)
