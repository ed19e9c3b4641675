"""The nodes of an earlier cluster must not affect a restored one that has kept the peer secret.

Sites a and b are lost. A backup of c1 is restored on c1, c2 and four new hosts, with an edited cluster file. The old
hosts then return, and form the old cluster again, as docs/operations.md says.
By default the new hosts keep the names a1 to b2, and c1 and c2 must keep running.
--replace-disk names them d1 to e2. c1 then starts on an empty directory, while its five peers are paused for 1 s.
--control gives the new cluster a new secret.
"""

import secrets
import shutil
import signal
import subprocess
import sys
import time

from common import BINARY, Deployment, require_until, run_check, wait_until

LOST_NODES = ["a1", "a2", "b1", "b2"]
NEW_HOSTS = ["c1", "c2", "d1", "d2", "e1", "e2"]


def check_clusters_stay_apart(is_control):
    site_names = {} if "--replace-disk" in sys.argv else {"d": "a", "e": "b"}
    with Deployment() as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_serving()
        cluster.execute_sql("c1", "CREATE TABLE receipts (id BIGINT PRIMARY KEY); INSERT INTO receipts VALUES (1)")
        cluster.kill_nodes(LOST_NODES)
        cluster.stop_nodes(["c1", "c2"])
        backup_path = cluster.directory / "backup"
        cluster.require_subcommand("backup", "--node", "c1", "--data-dir", cluster.directory / "c1", "--output", backup_path)

        (cluster.config_directory / "new.secret").write_text(secrets.token_hex(32))
        cluster.write_config("new.toml", NEW_HOSTS, 'secret_file = "new.secret"' if is_control else "")
        config_path = cluster.config_directory / "new.toml"
        for host_site, site in site_names.items():
            config_path.write_text(config_path.read_text().replace(f'= "{host_site}', f'= "{site}'))
        for host in NEW_HOSTS:
            arguments = ["--node", site_names.get(host[0], host[0]) + host[1], "--data-dir", cluster.directory / host]
            shutil.rmtree(cluster.directory / host, ignore_errors=True)
            cluster.require_subcommand("restore", "--input", backup_path, *arguments, config_name="new.toml")
            with open(cluster.directory / f"{host}.log", "a") as log:
                cluster.processes[host] = subprocess.Popen([BINARY, "serve", "--config", config_path, *arguments], stderr=log)
        cluster.wait_until_serving("new.toml")
        cluster.execute_sql("c1", "INSERT INTO receipts VALUES (2)")

        cluster.start_nodes(LOST_NODES)
        require_until(lambda: cluster.get_status("a1").get("can_serve"), 30, "the old cluster forms again")
        if site_names:
            time.sleep(3)
            errors = {host: cluster.read_log(host).splitlines()[-1] for host in NEW_HOSTS if cluster.processes[host].poll() is not None}
            return not errors, f"nodes of the restored cluster that have exited: {errors or 'none'}"

        cluster.stop_nodes(["c1"])
        shutil.rmtree(cluster.directory / "c1")
        for host in NEW_HOSTS[1:]:
            cluster.processes[host].send_signal(signal.SIGSTOP)
        cluster.start_nodes(["c1"], "new.toml")
        require_until(lambda: cluster.get_status("c1"), 10, "c1 answers HTTP")
        time.sleep(1)
        for host in NEW_HOSTS[1:]:
            cluster.processes[host].send_signal(signal.SIGCONT)
        wait_until(lambda: cluster.fetch_http("c1", "/health")[0] == 200, 15)
        time.sleep(10)
        print(cluster.run_subcommand("status", config_name="new.toml")[1])
        result = cluster.try_sql("c1", "INSERT INTO receipts VALUES (3)")
        rows = {node: cluster.try_sql(node, "SELECT id FROM receipts ORDER BY id") for node in ("c1", "d1")}
        if result == [] and not rows["c1"] == rows["d1"] == [(1,), (2,), (3,)]:
            return False, f"c1 joined the old cluster: it acknowledged rows 1, 2 and 3, and the nodes read {rows}"
        return True, f"c1 did not join the old cluster: {rows}"


run_check(check_clusters_stay_apart)
