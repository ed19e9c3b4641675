#!/bin/bash
# Writes the amalgamation of the pinned SQLite, sqlite3.c and sqlite3.h, to the directory $1.
#
# The source is $SQLITE_ARCHIVE, an archive of SQLite's source tree, if that is set. Otherwise it is Debian's
# source package, from this machine's mirror. Debian drops a version when it has a later one; SQLite's site keeps all.
set -euo pipefail

version=3.53.4
# SQLite's build computes it from the hashes of the source files, and alters it if any file has changed.
source_id='2026-07-24 19:02:57 bf7c7f30031888f4e796e429ab3978879485813aaca6f641c7b33e4e09459bcc'
upstream_url=https://sqlite.org/2026/sqlite-src-3530400.zip
debian_suite=forky

output_directory=$(realpath --canonicalize-missing "$1")
archive=${SQLITE_ARCHIVE:+$(realpath --canonicalize-existing "$SQLITE_ARCHIVE")}
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

fail() {
  echo "fetch_sqlite.sh: $1" >&2
  echo "Set SQLITE_ARCHIVE to an archive of the source tree of SQLite $version, such as $upstream_url." >&2
  exit 1
}

# Private lists leave the system's package state alone, and need no root.
download_debian_archive() {
  local mirror
  # shellcheck disable=SC2016
  mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' \
    "Release: $(. /etc/os-release && echo "$VERSION_CODENAME")" | grep -m 1 -i debian) || return
  echo "deb-src [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror $debian_suite main" >sources.list
  mkdir -p lists/partial
  local options=(-qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=/dev/null
    -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache" -o "APT::Sandbox::User=$(id -un)")
  apt-get "${options[@]}" update --error-on=any && apt-get "${options[@]}" source --download-only sqlite3 &&
    mv "sqlite3_$version.orig.tar."* archive
}

if [[ -z $archive ]]; then
  archive=$PWD/archive
  download_debian_archive || curl --fail --silent --show-error --location --output "$archive" "$upstream_url" ||
    fail "cannot download SQLite $version"
fi

mkdir unpacked
cmake -E chdir unpacked cmake -E tar xf "$archive" || fail "cannot unpack $archive"
# A ready-made amalgamation will not do: its parser lacks ORDER BY and LIMIT in UPDATE and DELETE.
grammar_files=(unpacked/*/src/parse.y)
[[ -f ${grammar_files[0]} ]] || fail "$archive is not SQLite's source tree"
cd "${grammar_files[0]%/src/parse.y}"
[[ $(<VERSION) == "$version" ]] || fail "$archive has SQLite $(<VERSION)"

{ ./configure --enable-update-limit --disable-tcl && make sqlite3.c; } >build.log 2>&1 ||
  { cat build.log >&2 && fail "cannot generate the amalgamation of SQLite $version"; }
grep --quiet --fixed-strings "\"$source_id\"" sqlite3.h || fail "$archive does not have the source ID $source_id"
mkdir -p "$output_directory"
mv sqlite3.h sqlite3.c "$output_directory"
echo "Fetched SQLite $version"
