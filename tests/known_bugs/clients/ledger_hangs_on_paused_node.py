"""A request to the example service gets no reply while its node is paused.

$QUORATE_LEDGER_SERVER names server.py; the default is examples/ledger/server.py under the working directory.
"""

import os
import subprocess
import sys
import time
import urllib.error
import urllib.request

from common import IS_CONTROL, Cluster, run_check

RETRY_TIMEOUT_S = 10
HTTP_TIMEOUT_S = 60


def post_receipt(url, key):
    """Returns the HTTP status, or None after HTTP_TIMEOUT_S."""
    request = urllib.request.Request(url + "/receipts", b'{"user_id": 7, "amount_cents": 1, "merchant": "Cafe"}',
                                     {"Idempotency-Key": key})
    try:
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=HTTP_TIMEOUT_S).status
    except urllib.error.HTTPError as error:
        return error.code
    except TimeoutError:
        return None


def check_failover():
    server_path = os.environ.get("QUORATE_LEDGER_SERVER", "examples/ledger/server.py")
    with Cluster() as cluster:
        hosts = ",".join(f"127.0.0.1:{cluster.nodes[name]['sql_port']}" for name in ("a1", "b1", "c1"))
        service = subprocess.Popen(
            [sys.executable, "-B", server_path, f"postgresql://admin@{hosts}/{cluster.description['name']}",
             "--port", "0", "--retry-timeout-s", str(RETRY_TIMEOUT_S)],
            env={**os.environ, "PGPASSWORD": cluster.description["password"]}, stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL, text=True)
        try:
            url = service.stdout.readline().split()[-1]
            if post_receipt(url, "r1") != 200:
                raise RuntimeError("the first request failed")
            cluster.run_control("kill a" if IS_CONTROL else "pause a")
            start_time = time.monotonic()
            status = post_receipt(url, "r2")
            print(f"status {status} after {time.monotonic() - start_time:.1f} s")
            cluster.run_query("b1", "CALL add_receipt(1, 1, 'the other sites accept writes')")
        finally:
            service.kill()
            service.wait()
            cluster.run_control("kill all")
    return [] if status else [f"no reply within {HTTP_TIMEOUT_S} s, with --retry-timeout-s {RETRY_TIMEOUT_S}"]


run_check(check_failover)
