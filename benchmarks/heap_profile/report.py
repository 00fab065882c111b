"""Prints which source lines had allocated a server's live memory at its peak."""

import argparse
import subprocess
from collections import Counter
from pathlib import Path

_MIB = 1 << 20


def find_source_lines(binary: Path, addresses: set[int]) -> dict[int, list[str]]:
    """Returns the project's lines of each return address, the innermost inlined one first."""
    output = subprocess.run(
        ["addr2line", "--inlines", "--addresses", "--exe", binary],
        input="\n".join(hex(address - 1) for address in addresses),
        text=True,
        capture_output=True,
        check=True,
    ).stdout
    lines_by_address: dict[int, list[str]] = {}
    lines: list[str] = []
    for line in output.splitlines():
        if line.startswith("0x"):
            lines = lines_by_address[int(line, 16) + 1] = []
        elif "src/" in line and "src/base/" not in line and "heap_limiter.cc" not in line:
            lines.append(Path(line.split()[0]).name)
    return lines_by_address


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("profiles", type=Path, nargs="+", help="the largest one is reported")
    parser.add_argument("--depth", type=int, default=3)
    arguments = parser.parse_args()
    live_bytes, *rows = max(
        (path.read_text().splitlines() for path in arguments.profiles),
        key=lambda lines: int(lines[0]),
    )
    samples = [[int(field) for field in row.split()] for row in rows]
    addresses = {address for _, *stack in samples for address in stack}
    lines_by_address = find_source_lines(arguments.binary, addresses)
    bytes_by_stack: Counter[str] = Counter()
    for byte_count, *stack in samples:
        lines = [line for address in stack for line in lines_by_address[address]]
        bytes_by_stack[" < ".join(lines[: arguments.depth])] += byte_count
    print(f"{int(live_bytes) / _MIB:7.2f} MiB live")
    for text, byte_count in bytes_by_stack.most_common(25):
        print(f"{byte_count / _MIB:7.2f} {text}")


if __name__ == "__main__":
    main()
