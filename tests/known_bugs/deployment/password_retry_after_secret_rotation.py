"""A committed request ID returns its first result at any node, also while the peer secret rotates.

The script stops in round 2 of the documented rotation, after the restart of a1. It sends CREATE USER with a request ID
to b1, and the identical retry to a1. --control stops after round 1.
"""

import secrets

from common import Deployment, run_check

STATEMENT = "CREATE USER clerk PASSWORD 'first password' WITH (request_id = 'create-clerk')"


def check_retry_succeeds(is_control):
    with Deployment() as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_serving()
        (cluster.config_directory / "next.secret").touch(mode=0o600)
        (cluster.config_directory / "next.secret").write_text(secrets.token_hex(32))
        rounds = [("cluster.secret", "next.secret", cluster.nodes), ("next.secret", "cluster.secret", ["a1"])]
        for secret_file, accepted_secret_file, nodes in rounds[:1] if is_control else rounds:
            cluster.write_config("cluster.toml", cluster.nodes,
                                 f'secret_file = "{secret_file}"\naccepted_secret_file = "{accepted_secret_file}"')
            for node in nodes:
                cluster.stop_nodes([node])
                cluster.start_nodes([node])
                cluster.wait_until_serving()
        cluster.execute_sql("b1", STATEMENT)
        result = cluster.try_sql("a1", STATEMENT)
        return result == [], f"the identical retry at a1 gives {result or 'its first result'}"


run_check(check_retry_succeeds)
