#!/bin/sh
# Runs pgbench's TPC-B and sysbench's oltp_read_write against the database that the PG* variables name, which may be
# Quorate or PostgreSQL. It replaces their tables. Needs psql, pgbench and sysbench.
set -eu
seconds=${1:-10}
client_count=${2:-64}
scale=10
sysbench_row_count=100000

series() {
  echo "(WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < $1) SELECT i FROM n) AS numbers"
}

psql --quiet --set ON_ERROR_STOP=1 <<SQL
SET client_min_messages = warning;
DROP TABLE IF EXISTS pgbench_accounts; DROP TABLE IF EXISTS pgbench_tellers; DROP TABLE IF EXISTS pgbench_branches;
DROP TABLE IF EXISTS pgbench_history; DROP TABLE IF EXISTS sbtest1;
CREATE TABLE pgbench_branches (bid INT PRIMARY KEY, bbalance INT, filler CHAR(88));
CREATE TABLE pgbench_tellers (tid INT PRIMARY KEY, bid INT, tbalance INT, filler CHAR(84));
CREATE TABLE pgbench_accounts (aid INT PRIMARY KEY, bid INT, abalance INT, filler CHAR(84));
CREATE TABLE pgbench_history (tid INT, bid INT, aid INT, delta INT, mtime TIMESTAMP, filler CHAR(22));
INSERT INTO pgbench_branches SELECT i, 0, NULL FROM $(series $scale);
INSERT INTO pgbench_tellers SELECT i, (i - 1) / 10 + 1, 0, NULL FROM $(series $((scale * 10)));
$(for branch in $(seq $scale); do
    echo "INSERT INTO pgbench_accounts SELECT $(((branch - 1) * 100000)) + i, $branch, 0, '' FROM $(series 100000);"
  done)
SQL

# A custom script, since the built-in one reads catalogs to find the scale.
pgbench --show-script=tpcb-like 2>&1 | grep -v '^--' |
  pgbench --no-vacuum --file=- --scale=$scale --protocol=prepared --client="$client_count" --jobs=4 \
    --time="$seconds" --max-tries=100 2>&1 | grep -E '^(tps|latency average|number of (failed|transactions retried))|error'

run_sysbench() {
  sysbench oltp_read_write --db-driver=pgsql --pgsql-host="$PGHOST" --pgsql-port="$PGPORT" --pgsql-user="$PGUSER" \
    --pgsql-password="${PGPASSWORD:-}" --pgsql-db="$PGDATABASE" --table-size=$sysbench_row_count "$@"
}
run_sysbench prepare >/dev/null
for distribution in special uniform; do
  echo "sysbench, $distribution keys:"
  run_sysbench --threads="$client_count" --time="$seconds" --rand-type=$distribution run 2>&1 |
    grep -E 'transactions:|ignored errors:|95th|FATAL' | head -n 5
done
