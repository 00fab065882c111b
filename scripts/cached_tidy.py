"""Runs clang-tidy on the source files that have not yet passed with their current inputs."""

import argparse
import functools
import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

_ROOT = Path(__file__).resolve().parent.parent
_BUILD_DIRECTORY = _ROOT / "build/release"
_ENVIRONMENT = Path(sys.prefix)
_CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "buftree/tidy")


def _read_compile_commands() -> dict[Path, list[str]]:
    """Returns each source file's compiler and flags. Clang cannot read GCC's precompiled header."""
    entries = json.loads((_BUILD_DIRECTORY / "compile_commands.json").read_text())
    omitted_flags = re.compile(r" -Winvalid-pch -include \S+| -o .*")
    return {Path(e["file"]): shlex.split(omitted_flags.sub("", e["command"])) for e in entries}


@functools.cache
def _hash_file(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


def _hash_inputs(source: Path, command: list[str]) -> str:
    """Covers the packages, the configuration, the flags and every included file, but no path."""
    rule = subprocess.check_output([*command, "-M", source], cwd=_BUILD_DIRECTORY, text=True)
    paths = [_BUILD_DIRECTORY / name for name in shlex.split(rule.replace("\\\n", ""))[1:]]
    paths += [path for parent in source.parents if (path := parent / ".clang-tidy").exists()]
    packages = sorted(path.name for path in _ENVIRONMENT.glob("conda-meta/*.json"))
    text = "\n".join([str(source), *command, *packages, *map(_hash_file, [Path(__file__), *paths])])
    text = text.replace(str(_ENVIRONMENT), "").replace(str(_ROOT), "")
    return hashlib.sha256(text.encode()).hexdigest()


def _check_source(source: Path, command: list[str]) -> bool:
    marker = _CACHE_DIRECTORY / _hash_inputs(source, command)
    if marker.exists():
        return True
    process = subprocess.run(
        ["clang-tidy", "--quiet", source, "--", *command[1:], f"-isystem{_ENVIRONMENT}/include"],
        cwd=_BUILD_DIRECTORY,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        check=False,
    )
    if process.returncode != 0:
        print(process.stdout, flush=True)
        return False
    marker.touch()
    return True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, required=True)
    parser.add_argument("sources", type=Path, nargs="+")
    arguments = parser.parse_args()
    sources = [source.resolve() for source in arguments.sources]
    commands = _read_compile_commands()
    # A file that only another preset compiles gets the flags of one in its directory.
    directory_commands = {source.parent: command for source, command in commands.items()}
    source_commands = [commands.get(path) or directory_commands[path.parent] for path in sources]
    _CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(arguments.jobs) as executor:
        outcomes = list(executor.map(_check_source, sources, source_commands))
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
