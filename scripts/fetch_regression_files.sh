#!/bin/bash
# Writes the directories sql and data of PostgreSQL's regression suite to the directory $1.
#
# The source is Debian's package postgresql-18 of the suite $POSTGRES_SUITE, from this machine's mirror and
# verified by Debian's keyring.
set -euo pipefail

output_directory=$(realpath --canonicalize-missing "$1")
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# shellcheck disable=SC2016
mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' \
  "Release: $(. /etc/os-release && echo "$VERSION_CODENAME")" | grep -m 1 -i debian)
echo "deb-src [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror ${POSTGRES_SUITE:-forky} main" \
  >sources.list
mkdir -p lists/partial "$output_directory"
options=(-qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=/dev/null
  -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache" -o "APT::Sandbox::User=$(id -un)")
apt-get "${options[@]}" update --error-on=any
apt-get "${options[@]}" source --download-only postgresql-18
tar --extract --file postgresql-18_*.orig.tar.* --directory "$output_directory" --strip-components 4 \
  --wildcards '*/src/test/regress/sql' '*/src/test/regress/data'
