#!/bin/bash
# Builds the server of the commit $1 as build/releases/$1/quorate, for the tests that need an earlier release.
# It is not optimized, to save time. Needs build/sqlite, which `make configure` writes.
set -euo pipefail
cd "$(dirname "$0")/.."

commit=$1
job_count=${2:-$(nproc)}
directory=$PWD/build/releases/$commit
[[ ! -x $directory/quorate ]] || exit 0

rm -rf "$directory"
mkdir -p "$directory/source"
git archive "$commit" | tar --extract --directory "$directory/source"
sed --in-place '/-flto/d' "$directory/source/CMakeLists.txt"
{
  cmake -G Ninja -S "$directory/source" -B "$directory/build" -DCMAKE_BUILD_TYPE=None -DCMAKE_CXX_FLAGS=-DNDEBUG \
    -DCMAKE_C_FLAGS='-O1 -DNDEBUG' -DQUORATE_SQLITE_DIRECTORY="$PWD/build/sqlite" &&
    ninja -C "$directory/build" -j "$job_count" quorate
} >"$directory/build.log" 2>&1 || { tail -n 40 "$directory/build.log" >&2 && exit 1; }
mv "$directory/build/quorate" "$directory"
rm -rf "$directory/source" "$directory/build"
echo "Built $commit"
