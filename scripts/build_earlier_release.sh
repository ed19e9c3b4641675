#!/bin/bash
# Builds the server of the commit $1 with $2 jobs, as build/releases/$1$3/quorate. $3 is the compiler's
# optimization option, if any. A commit never changes, so its program is kept in the user's cache directory.
# Needs build/sqlite, which `make configure` writes.
set -euo pipefail
cd "$(dirname "$0")/.."

commit=$1
job_count=${2:-$(nproc)}
optimization=${3:-}
directory=$PWD/build/releases/$commit$optimization
cached_program=${XDG_CACHE_HOME:-$HOME/.cache}/quorate/releases/$commit$optimization
[[ ! -x $directory/quorate ]] || exit 0
[[ ! -x $cached_program ]] || exec install -D "$cached_program" "$directory/quorate"

git cat-file -e "$commit^{commit}" ||
  { echo "The commit $commit is missing. Build in a full clone of the repository." >&2 && exit 1; }
rm -rf "$directory"
mkdir -p "$directory/source"
git archive "$commit" | tar --extract --directory "$directory/source"
# The commit cannot be corrected, and the compiler has other warnings at another level of optimization.
sed --in-place -e '/-flto/d' -e 's/ -Werror//' "$directory/source/CMakeLists.txt"
{
  cmake -G Ninja -S "$directory/source" -B "$directory/build" -DCMAKE_BUILD_TYPE=None \
    -DCMAKE_CXX_FLAGS="$optimization -DNDEBUG" -DCMAKE_C_FLAGS="${optimization:--O1} -DNDEBUG" \
    -DQUORATE_SQLITE_DIRECTORY="$PWD/build/sqlite" -DQUORATE_LINK_TIME_OPTIMIZATION=OFF &&
    ninja -C "$directory/build" -j "$job_count" quorate
} >"$directory/build.log" 2>&1 || { tail -n 40 "$directory/build.log" >&2 && exit 1; }
mv "$directory/build/quorate" "$directory"
install -D "$directory/quorate" "$cached_program.$$" && mv "$cached_program.$$" "$cached_program"
rm -rf "$directory/source" "$directory/build"
echo "Built $commit"
