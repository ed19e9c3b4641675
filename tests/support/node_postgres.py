"""Debian's node-postgres. It is only unpacked, because installing it would replace another Node.js."""

import subprocess
from pathlib import Path

NODE_PACKAGES = ["node-pg", "node-split2", "node-xtend"]
APT_OPTIONS = ["--option=Acquire::Retries=0", "--option=Acquire::http::Timeout=10"]


def unpack_node_postgres(directory: Path) -> dict[str, str]:
    """Returns the environment variables under which Node.js finds it. Raises ConnectionError when offline."""
    download = subprocess.run(["apt-get", "download", *APT_OPTIONS, *NODE_PACKAGES], cwd=directory,
                              capture_output=True, text=True)
    if download.returncode != 0:
        raise ConnectionError(f"cannot download {NODE_PACKAGES}: {download.stderr.strip()}")
    for package in directory.glob("*.deb"):
        subprocess.run(["dpkg", "--extract", package, directory], check=True)
    return {"NODE_PATH": str(directory / "usr/share/nodejs")}
