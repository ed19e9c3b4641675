"""A node that a signal ends names the signal in its log."""

import ctypes
import os
import resource
import signal
import subprocess

import pytest

from support.cluster import BINARY
from support.processes import find_thread_ids


@pytest.mark.parametrize("signal_name", ["SIGSEGV", "SIGBUS", "SIGABRT", "SIGHUP", "SIGUSR1"])
def test_log_names_the_signal_its_thread_and_its_sender(deploy, signal_name):
    signal_number = signal.Signals[signal_name]

    def configure_process():
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        signal.signal(signal_number, signal.SIG_DFL)

    deployment = deploy("a1")
    [node] = deployment.nodes
    sanitizer_options = {name: os.environ.get(name, "") + ":handle_segv=0:handle_sigbus=0"
                         for name in ("ASAN_OPTIONS", "TSAN_OPTIONS")}
    process = deployment.start_node(node, preexec_fn=configure_process, env=os.environ | sanitizer_options)
    deployment.run_command("status", "--wait-seconds", 60)
    # A new thread has the name of its creator at first. The list is in order of creation.
    thread_id = find_thread_ids(process.pid, "network")[0]
    assert ctypes.CDLL(None).tgkill(process.pid, thread_id, signal_number) == 0
    assert process.wait(60) == -signal_number
    assert f"fatal signal {signal_name} in thread network, sent by process {os.getpid()}\n" in node.read_log()


def test_ignored_signals_stay_ignored(deploy):
    deployment = deploy("a1")
    [node] = deployment.nodes
    process = deployment.start_node(node, preexec_fn=lambda: signal.signal(signal.SIGHUP, signal.SIG_IGN))
    deployment.run_command("status", "--wait-seconds", 60)
    for signal_number in (signal.SIGHUP, signal.SIGPIPE, signal.SIGXFSZ):
        process.send_signal(signal_number)
    assert node.query("SELECT 1") == [(1,)]
    deployment.stop_node(node)
    assert "fatal signal" not in node.read_log()


def test_first_process_of_a_container_logs_no_signal_that_it_survives(deploy, tmp_path):
    unshare = "unshare --map-root-user --pid --kill-child"
    if subprocess.run(f"{unshare} true", shell=True).returncode != 0:
        pytest.skip("needs a PID namespace")
    wrapper = tmp_path / "run_in_namespace"
    # /proc still belongs to the outer namespace.
    setup = f"read process_id rest </proc/self/stat && echo $process_id >{tmp_path}/process_id"
    wrapper.write_text(f"""#!/bin/sh\nexec {unshare} sh -c '{setup} && exec "$@"' sh {BINARY} "$@" """)
    wrapper.chmod(0o755)
    deployment = deploy("a1")
    [node] = deployment.nodes
    deployment.start_node(node, wrapper)
    deployment.run_command("status", "--wait-seconds", 60)
    os.kill(int((tmp_path / "process_id").read_text()), signal.SIGUSR1)
    deployment.run_command("status", "--wait-seconds", 60)
    assert "fatal signal" not in node.read_log()
