#!/bin/bash
# Checks a model exhaustively with Spin: the file $MODEL of this directory, by default consensus.pml.
# Usage: check_model.sh holds|fails [-DMACRO[=VALUE]]...
# With BITSTATE_BITS=N the search is partial: it hashes the states into 2^N bits.
set -euo pipefail

expectation=$1
shift
model=$(realpath "$(dirname "$0")/${MODEL:-consensus.pml}")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

cp "$model" model.pml
spin "$@" -a model.pml
cc -O1 -w -DSAFETY -DNOREDUCE ${BITSTATE_BITS:+-DBITSTATE} -DMEMLIM=16384 -o pan pan.c
# The bounds on terms and restarts make runs end, so end states are not errors (-E).
./pan -E -m100000 -w"${BITSTATE_BITS:-24}" | tee result.txt

if [[ $expectation == fails ]]; then
  grep -q 'pan:1: assertion violated' result.txt
else
  grep -q 'errors: 0' result.txt && ! grep -qE 'Search not completed|max search depth too small' result.txt
fi
