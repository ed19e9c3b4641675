#!/bin/bash
# Applies the patches of the directory $2 to the amalgamation in the directory $1, and writes the file $3.
#
# Each patch has "Check:" lines: SQL that shows its defect. A later SQLite may have corrected or moved the code,
# so a patch need not apply, but every check must pass.
set -euo pipefail

work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT
cp "$1"/sqlite3.[ch] "$work_directory"
source_file=$work_directory/sqlite3.c

for patch_file in "$2"/*.patch; do
  if patch --force --fuzz=1 --reject-file=- --output="$source_file.new" "$source_file" "$patch_file" >/dev/null; then
    mv "$source_file.new" "$source_file"
  fi
done

cc -w -o "$work_directory/run_check" -I "$work_directory" "$2/run_check.c" "$source_file" -lm
exit_status=0
for patch_file in "$2"/*.patch; do
  "$work_directory/run_check" "$(sed -n 's/^Check: //p' "$patch_file")" && continue
  echo "patch_sqlite.sh: the SQLite in $1 still has the defect of $(basename "$patch_file")." \
    "Adapt the patch, or delete that directory and set SQLITE_ARCHIVE to the source tree of 3.53.4." >&2
  exit_status=1
done
((exit_status == 0)) && mv "$source_file" "$3"
