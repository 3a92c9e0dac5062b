"""Builds the Go executables into the wheel, so that a bank needs no Go."""

import os
import shutil
import subprocess
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

COMMIT_VARIABLE = "github.com/sealedsum/sealedsum/internal/shared/version.commit"

# The executables are static, so one wheel serves every Python 3 and every C library.
PLATFORM_TAGS = {
    "linux/amd64": "manylinux2014_x86_64.musllinux_1_1_x86_64",
    "linux/arm64": "manylinux2014_aarch64.musllinux_1_1_aarch64",
    "darwin/amd64": "macosx_12_0_x86_64",
    "darwin/arm64": "macosx_12_0_arm64",
}


def find_commit(folder: Path) -> str:
    """Returns what `make build` would put beside the version, which is nothing outside a clone."""
    command = ["git", "describe", "--always", "--dirty", "--exclude", "*"]
    try:
        return subprocess.check_output(command, cwd=folder, text=True, stderr=subprocess.DEVNULL).strip()
    except (OSError, subprocess.CalledProcessError):
        return ""


class GoBuildHook(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        package = Path(self.root).resolve()
        go = shutil.which(os.environ.get("GO", "go"))
        if go is None or not (package.parent / "go.mod").exists():
            raise RuntimeError("building takes Go and a whole clone: get both, or install a built wheel")
        platform = "/".join(subprocess.check_output([go, "env", "GOOS", "GOARCH"], text=True).split())
        if platform not in PLATFORM_TAGS:
            raise RuntimeError(f"cannot build for {platform}: use one of {', '.join(PLATFORM_TAGS)}")
        # `make release` builds from an archive, and so must name the commit itself.
        commit = os.environ.get("SEALEDSUM_COMMIT") or find_commit(package)
        flags = ["-trimpath", "-buildvcs=false", f"-ldflags=-s -w -X {COMMIT_VARIABLE}={commit}"]
        subprocess.run(
            [go, "build", *flags, "-o", f"{package}/src/sealedsum/bin/", "./cmd/..."],
            cwd=package.parent,
            env={**os.environ, "CGO_ENABLED": "0"},
            check=True,
        )
        build_data["pure_python"] = False
        build_data["tag"] = f"py3-none-{PLATFORM_TAGS[platform]}"
