"""What would differ between replicas is refused, and acknowledged writes survive a crash of all nodes.

After a DROP TABLE, changes() returns the row count of the worker's previous command. With `--control`, a DELETE
replaces the DROP TABLE.
"""

from common import run_check
from restart_replay import check_replay_after_crash

run_check(lambda is_control: check_replay_after_crash(
    "CREATE TABLE staging (id BIGINT); CREATE TABLE audit (row_count BIGINT)",
    "INSERT INTO staging VALUES (1), (2), (3)",
    f"{'DELETE FROM' if is_control else 'DROP TABLE'} staging; INSERT INTO audit VALUES (changes())"))
