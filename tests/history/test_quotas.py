"""A read-only token that never releases anything must not harm a writer."""

from pathlib import Path

import numpy as np
from cluster_under_test import run_checked_cluster
from events import Op
from python_clients import submit_in_session
from quota_client import QuotaClient

# Each is above every limit, also one that all tokens share.
_MAX_SESSION_COUNT = 55_000
_MAX_PIN_COUNT = 20_000
_CALLS_PER_STEP = 1000
_THREAD_COUNT = 64


def test_read_only_token_opens_sessions_and_pins_without_end(tmp_path: Path) -> None:
    with run_checked_cluster(tmp_path, 2, "--secure") as cluster:
        context = cluster.context
        writer = cluster.load.create_command_line_client("writer")
        reader = QuotaClient(context, "reader")
        with context.connect() as client:
            batch = context.workload.generate_point_batch([(Op.INSERT, np.arange(100))])
            submit_in_session(context, client, "idle", [batch])

            for kind, open_many, max_count in [
                ("sessions", reader.open_sessions, _MAX_SESSION_COUNT),
                ("pins", reader.open_pins, _MAX_PIN_COUNT),
            ]:
                for index in range(max_count // _CALLS_PER_STEP):
                    open_many(_CALLS_PER_STEP, _THREAD_COUNT)
                    batches = [context.workload.generate_mixed_batch()]
                    assert writer.submit_files(f"{kind}{index}", batches) == 0, reader.counts
                    if reader.counts[f"{kind} refused"] >= _CALLS_PER_STEP:
                        break
                print(reader.counts)
                assert reader.counts[f"{kind} accepted"]
                assert client.open_session("idle", resume=True).next_counter == 1
            assert reader.counts["pins refused"], f"pins have no quota: {reader.counts}"

        assert writer.export_table() == 0
        for process in cluster.get_status()["processes"]:
            counters = process["counters"]
            assert counters["peak_memory_bytes"] <= counters["memory_budget_bytes"], process
