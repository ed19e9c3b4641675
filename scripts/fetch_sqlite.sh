#!/bin/bash
# Writes SQLite's amalgamation, sqlite3.c and sqlite3.h, to the directory $1.
#
# The source is $SQLITE_ARCHIVE, an archive of SQLite's source tree, if that is set. Otherwise it is whichever
# version Debian's suite $SQLITE_SUITE has, from this machine's mirror and verified by Debian's keyring.
set -euo pipefail

minimum_version=3.53.4
output_directory=$(realpath --canonicalize-missing "$1")
archive=${SQLITE_ARCHIVE:+$(realpath --canonicalize-existing "$SQLITE_ARCHIVE")}
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

fail() {
  echo "fetch_sqlite.sh: $1" >&2
  echo "Set SQLITE_ARCHIVE to an archive of the source tree of SQLite $minimum_version or later." >&2
  exit 1
}

# Private lists leave the system's package state alone, and need no root.
download_archive() {
  local mirror
  # shellcheck disable=SC2016
  mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' \
    "Release: $(. /etc/os-release && echo "$VERSION_CODENAME")" | grep -m 1 -i debian) || return
  echo "deb-src [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror ${SQLITE_SUITE:-forky} main" \
    >sources.list
  mkdir -p lists/partial
  local options=(-qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=/dev/null
    -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache" -o "APT::Sandbox::User=$(id -un)")
  apt-get "${options[@]}" update --error-on=any && apt-get "${options[@]}" source --download-only sqlite3
}

if [[ -z $archive ]]; then
  download_archive || fail "cannot download Debian's source package sqlite3"
  archive=$(echo "$PWD"/sqlite3_*.orig.tar.*)
fi

mkdir unpacked
cmake -E chdir unpacked cmake -E tar xf "$archive" || fail "cannot unpack $archive"
# A ready-made amalgamation will not do: its parser lacks ORDER BY and LIMIT in UPDATE and DELETE.
grammar_files=(unpacked/*/src/parse.y)
[[ -f ${grammar_files[0]} ]] || fail "$archive is not SQLite's source tree"
cd "${grammar_files[0]%/src/parse.y}"
version=$(<VERSION)
dpkg --compare-versions "$version" ge $minimum_version || fail "$archive has SQLite $version"

{ ./configure --enable-update-limit --disable-tcl && make sqlite3.c; } >build.log 2>&1 ||
  { cat build.log >&2 && fail "cannot generate the amalgamation of SQLite $version"; }
mkdir -p "$output_directory"
mv sqlite3.h sqlite3.c "$output_directory"
echo "Fetched SQLite $version"
