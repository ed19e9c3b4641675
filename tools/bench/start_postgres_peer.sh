#!/bin/sh
# Starts PostgreSQL with one primary and five standbys on the benchmark's emulated links, and creates the
# ledger's schema. It runs for an hour or until it is interrupted. Further options go to `quorate bench`.
set -eu
if [ $# -lt 2 ]; then
  echo "usage: $0 POSTGRES_BIN_DIRECTORY CLUSTER_DIRECTORY [OPTION...]" >&2
  exit 2
fi
bin_directory=$1
cluster_directory=$(realpath "$2")
shift 2
echo "Connect with: psql -h $cluster_directory/a1 -p 7441 -U admin postgres" >&2
exec "${QUORATE_BINARY:-quorate}" bench idle --engine postgres-async --postgres-bin "$bin_directory" \
  --directory "$cluster_directory" "$@"
