#!/bin/bash
# Applies the patches of the directory $2, in the order of their names, to the amalgamation in the directory $1,
# and writes the file $3. That file also defines quorate_sqlite_digest, a hash of the patched source.
#
# Every patch must apply with all of its context. Its "Check:" lines, SQL that shows its defect, must then pass.
set -euo pipefail
export LC_ALL=C

work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT
cp "$1"/sqlite3.[ch] "$work_directory"
source_file=$work_directory/sqlite3.c

fail() {
  echo "patch_sqlite.sh: $1" >&2
  exit 1
}

for patch_file in "$2"/*.patch; do
  patch --force --fuzz=0 --quiet --reject-file=- --no-backup-if-mismatch "$source_file" "$patch_file" >&2 ||
    fail "$(basename "$patch_file") does not apply to the SQLite in $1"
done

cc -w -DSQLITE_ENABLE_MATH_FUNCTIONS -o "$work_directory/run_check" -I "$work_directory" "$2/run_check.c" "$source_file" -lm
for patch_file in "$2"/*.patch; do
  "$work_directory/run_check" "$(sed -n 's/^Check: //p' "$patch_file")" ||
    fail "the patched SQLite still has the defect of $(basename "$patch_file")"
done

digest=$(sha256sum <"$source_file")
echo "const char quorate_sqlite_digest[] = \"${digest:0:16}\";" >>"$source_file"
mv "$source_file" "$3"
