#!/bin/bash
# Writes the directories sql and data of PostgreSQL's regression suite to the directory $1.
set -euo pipefail
exec "$(dirname "$0")/fetch_debian_source.sh" postgresql-18 "$1" --strip-components 4 \
  --wildcards '*/src/test/regress/sql' '*/src/test/regress/data'
