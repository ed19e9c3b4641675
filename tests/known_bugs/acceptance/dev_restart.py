"""`quorate dev --directory` must continue with its data on every later run.

With --free-ports and --no-emulation each run draws new peer ports. --control uses emulated links, whose peer addresses are fixed.
"""
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

RUN_COUNT = 25
START_TIMEOUT_SECONDS = 30


def run_cluster(directory: Path, options: list[str]) -> bool:
    """Starts and stops the cluster. Returns whether all nodes served within START_TIMEOUT_SECONDS."""
    output_path = directory / "output"
    with output_path.open("w") as output:
        launcher = subprocess.Popen(
            [os.environ["QUORATE_BINARY"], "dev", "--instance", f"restart-{os.getpid()}", "--free-ports", "--exit-on-eof",
             "--layout", "1,1,1", "--memory-limit", "256MiB", "--directory", directory / "cluster", *options],
            stdin=subprocess.PIPE, stdout=output, stderr=subprocess.STDOUT)
    try:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while time.monotonic() < deadline and launcher.poll() is None:
            if "Connect a driver" in output_path.read_text():
                return True
            time.sleep(0.1)
        return False
    finally:
        launcher.terminate()
        launcher.communicate()


def main() -> int:
    options = [] if "--control" in sys.argv else ["--no-emulation"]
    with tempfile.TemporaryDirectory() as name:
        for run_index in range(RUN_COUNT):
            if not run_cluster(Path(name), options):
                waits = {line.split(" ", 2)[2] for path in Path(name).glob("cluster/*.log")
                         for line in path.read_text().splitlines() if "cannot recover yet" in line}
                print(f"{'FAIL' if run_index else 'ERROR'}: run {run_index + 1} did not start: {sorted(waits)}")
                return 1 if run_index else 2
    print(f"PASS: {RUN_COUNT} runs started")
    return 0


if __name__ == "__main__":
    sys.exit(main())
