#!/bin/bash
# Usage: fetch_debian_source.sh PACKAGE DIRECTORY [TAR_ARGUMENT...]
# Extracts the upstream source of a package of the Debian suite $DEBIAN_SUITE to DIRECTORY. It comes from this
# machine's mirror, and is verified by Debian's keyring.
set -euo pipefail

package=$1
output_directory=$(realpath --canonicalize-missing "$2")
shift 2
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# shellcheck disable=SC2016
mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' \
  "Release: $(. /etc/os-release && echo "$VERSION_CODENAME")" | grep -m 1 -i debian)
echo "deb-src [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror ${DEBIAN_SUITE:-forky} main" \
  >sources.list
mkdir -p lists/partial "$output_directory"
options=(-qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=/dev/null
  -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD/cache" -o "APT::Sandbox::User=$(id -un)")
apt-get "${options[@]}" update --error-on=any
apt-get "${options[@]}" source --download-only "$package"
tar --extract --file "$package"_*.orig.tar.[bgx]z* --directory "$output_directory" --strip-components 1 "$@"
