"""Runs concurrent clients against a cluster, records their history and checks it.

The clients run until SIGTERM or the end of --duration. End all faults by then: the clients finish
their retries, read the remaining results and export the table.
"""

import argparse
import functools
import shutil
import signal
import sys
import threading
import time
import traceback
from collections.abc import Callable, Collection
from pathlib import Path

import admin_clients
import flight_clients
import python_clients
import quota_client
import result_clients
from cli_clients import CommandLineClient
from client_context import RETRY_DELAY_SECONDS, ClientContext
from events import read_history
from history_checker import Report, check_history
from many_tables_client import run_many_tables_client
from protocol_client import ProtocolClient
from table_change_clients import TableChangeLoad
from table_client import TableClient
from table_format import KEY_COLUMNS, SCHEMA, TABLE

import buftree

# The activities that each load causes.
EXTRA_LOADS = {
    "hot-ranges": ("striping", "unstriping"),
    "bursts": ("burst",),
    "shared-exports": ("export",),
    "drains": ("drain",),
    "protocol": (),
    "tables": (),
    "many-tables": (),
    "quotas": (),
    "urgent": (),
    "selections": (),
    "cancellations": (),
    "large-results": (),
    "hot-keys": (),
    "table-changes": (),
}

# Only a hang reaches this, also on two slow cores.
_FINISH_TIMEOUT_SECONDS = 180
_RESULT_READER_COUNT = 3
_MAX_PENDING_RESULTS = 100


class LoadGenerator:
    def __init__(
        self,
        addresses: list[str],
        directory: Path,
        binary: Path,
        seed: int,
        clients_directory: Path | None = None,
    ) -> None:
        """Creates the table, which must not have records, and starts the result readers."""
        directory.mkdir(parents=True)
        self.context = ClientContext(addresses, directory, seed, clients_directory)
        self._binary = binary
        self._writers_done = threading.Event()
        self._clients: list[threading.Thread] = []
        with buftree.connect(addresses, credentials=self.context.credentials) as client:
            client.create_table(TABLE, SCHEMA, KEY_COLUMNS)
        read_results = functools.partial(
            python_clients.run_result_reader, writers_done=self._writers_done
        )
        self._result_readers = [
            self._start_thread(f"result-reader{index}", read_results)
            for index in range(_RESULT_READER_COUNT)
        ]

    def create_command_line_client(self, name: str) -> CommandLineClient:
        return CommandLineClient(self.context, name, self._binary)

    def start_session_clients(self) -> None:
        """Starts only two clients with small batches, for faults that need no volume of data."""
        run_client = flight_clients.run_flight_session_client
        self._clients = [self._start_thread(f"flight-session{n}", run_client) for n in range(2)]

    def start_clients(self, extra_loads: Collection[str] = ()) -> None:
        """`extra_loads` are names in EXTRA_LOADS."""
        create_client = self.create_command_line_client
        clients: dict[str, Callable[[ClientContext, str], None]] = {
            "flight-session0": flight_clients.run_flight_session_client,
            "flight-session1": flight_clients.run_flight_session_client,
            "early-reader": flight_clients.run_early_result_reader,
            "python-mixed": python_clients.run_mixed_client,
            "python-bulk": python_clients.run_bulk_client,
            "python-export": python_clients.run_export_client,
            "cli-submit": lambda _, name: create_client(name).run_submissions(),
            "cli-export": lambda _, name: create_client(name).run_exports(),
        }
        extra_clients: dict[str, Callable[[ClientContext, str], None]] = {
            "hot-ranges": python_clients.run_hot_range_client,
            "bursts": lambda _, name: create_client(name).run_bursts(),
            "shared-exports": lambda _, name: create_client(name).run_shared_exports(),
            "drains": admin_clients.run_drain_client,
            "protocol": lambda context, name: ProtocolClient(context, create_client(name)).run(),
            "tables": lambda context, name: TableClient(context, create_client(name)).run(),
            "many-tables": run_many_tables_client,
            "quotas": quota_client.run_quota_client,
            "urgent": result_clients.run_urgent_client,
            "selections": result_clients.run_selection_client,
            "cancellations": result_clients.run_cancellation_client,
            "large-results": result_clients.run_large_result_client,
            "hot-keys": python_clients.run_hot_key_client,
            "table-changes": lambda context, name: TableChangeLoad(context, name).run(),
        }
        clients |= {name: extra_clients[name] for name in extra_loads}
        if extra_loads:
            # At the default of 5 ms, the result readers get the GIL too rarely to keep up.
            sys.setswitchinterval(0.0005)
            self.context.max_pending_results = _MAX_PENDING_RESULTS
            clients["status"] = admin_clients.run_status_client
        if self.context.credentials:
            clients["unauthorized"] = flight_clients.run_unauthorized_client
        for address in self.context.addresses:
            run_client = functools.partial(flight_clients.run_sessionless_client, address=address)
            clients[f"sessionless-{address}"] = run_client
        self._clients = [self._start_thread(name, run) for name, run in clients.items()]

    def finish_and_check(self) -> Report:
        deadline = time.monotonic() + _FINISH_TIMEOUT_SECONDS
        self.context.stopping.set()
        self._join_threads(self._clients, deadline)
        self._writers_done.set()
        exporter = self._start_thread("final-export", _export_until_success)
        self._join_threads([*self._result_readers, exporter], deadline)
        self.abort()
        return check_history(read_history(self.context.history_path))

    def abort(self) -> None:
        self.context.stopping.set()
        self.context.aborted.set()
        for thread in self._clients:
            thread.join(1)

    def _start_thread(
        self, name: str, run_client: Callable[[ClientContext, str], None]
    ) -> threading.Thread:
        def run_and_record_exception() -> None:
            try:
                run_client(self.context, name)
            except Exception:
                self.context.record_anomaly(f"{name}: {traceback.format_exc()}")

        thread = threading.Thread(target=run_and_record_exception, name=name, daemon=True)
        thread.start()
        return thread

    def _join_threads(self, threads: list[threading.Thread], deadline: float) -> None:
        for thread in threads:
            thread.join(max(deadline - time.monotonic(), 1))
            if frame := sys._current_frames().get(thread.ident or 0) if thread.is_alive() else None:
                stack = "".join(traceback.format_stack(frame)[-4:])
                self.context.record_anomaly(f"{thread.name} hangs:\n{stack}")


def _export_until_success(context: ClientContext, name: str) -> None:
    while not python_clients.export_table(context, name):
        if context.aborted.wait(RETRY_DELAY_SECONDS):
            return


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateways", required=True, help="HOST:PORT, separated by commas")
    parser.add_argument("--output", required=True, type=Path, help="a new directory")
    parser.add_argument("--binary", type=Path, default=shutil.which("buftree"))
    parser.add_argument("--duration", type=float, default=60, help="in seconds")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument(
        "--clients-directory", type=Path, help="with the credentials `writer` and `reader`"
    )
    parser.add_argument("--extra-loads", nargs="*", choices=EXTRA_LOADS, default=[*EXTRA_LOADS])
    arguments = parser.parse_args()
    if arguments.binary is None:
        parser.error("--binary is required, because buftree is not on the PATH")

    addresses = arguments.gateways.split(",")
    load = LoadGenerator(
        addresses, arguments.output, arguments.binary, arguments.seed, arguments.clients_directory
    )
    context = load.context
    signal.signal(signal.SIGTERM, lambda *_: context.stopping.set())
    load.start_clients(arguments.extra_loads)
    deadline = time.monotonic() + arguments.duration
    while not context.stopping.is_set() and time.monotonic() < deadline:
        time.sleep(2)
        counts = {outcome.value: count for outcome, count in context.outcome_counts.copy().items()}
        print(time.strftime("%T"), counts, *sorted(context.activities), file=sys.stderr, flush=True)
    report = load.finish_and_check()
    print(report.format())
    return 1 if report.violations else 0


if __name__ == "__main__":
    sys.exit(main())
