"""Client.open_pipeline."""

import queue
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from local_cluster import TIMEOUT_SECONDS, LocalCluster
from model import read_export

import buftree


@pytest.fixture
def counters(client: buftree.Client, table: str) -> str:
    client.create_table(table, pa.schema({"id": pa.int64(), "count": pa.int64()}), ["id"])
    return table


def _create_batch(count: int) -> pa.Table:
    """Reads the previous count, then replaces it."""
    return pa.table({"op": ["lookup", "insert"], "id": [1, 1], "count": [None, count]})


def _get_counts(submission: buftree.Submission, timeout: float = 0) -> list[int]:
    return submission.result.result(timeout)["count"].to_pylist()


def _list_pins(client: buftree.Client, table: str) -> list[dict]:
    return [pin for pin in client.list_pins() if pin["table"] == table]


@pytest.mark.parametrize("max_pending_results", [1, 1024])
def test_close_completes_and_confirms_all_results(
    client: buftree.Client, counters: str, max_pending_results: int
) -> None:
    with client.open_pipeline(counters, max_pending_results=max_pending_results) as pipeline:
        submissions = [pipeline.submit(_create_batch(count)) for count in range(20)]
    assert list(map(_get_counts, submissions)) == [[], *([count] for count in range(19))]
    sequences = [submission.acknowledgement.result(0).sequence for submission in submissions]
    assert sequences == sorted(set(sequences))
    assert _list_pins(client, counters) == []
    with pytest.raises(buftree.BuftreeError, match="closed"):
        pipeline.submit(_create_batch(0))
    pipeline.close()


def test_futures_complete_while_the_caller_blocks(client: buftree.Client, counters: str) -> None:
    with client.open_pipeline(counters) as pipeline:
        insertion = pipeline.submit(pa.table({"id": [1], "count": [7]}))
        assert not insertion.result.cancel()
        assert not insertion.acknowledgement.result(TIMEOUT_SECONDS).has_queries
        assert _get_counts(insertion, TIMEOUT_SECONDS) == []
        assert _get_counts(pipeline.submit(_create_batch(8)), TIMEOUT_SECONDS) == [7]


def test_threads_may_share_a_pipeline(client: buftree.Client, counters: str) -> None:
    with client.open_pipeline(counters) as pipeline, ThreadPoolExecutor(4) as executor:
        submissions = list(executor.map(pipeline.submit, map(_create_batch, range(100))))
    counts = [count for submission in submissions for count in _get_counts(submission)]
    assert sorted(counts + read_export(client, counters)["count"].to_pylist()) == list(range(100))


def test_close_raises_the_error_of_an_ignored_future(client: buftree.Client, counters: str) -> None:
    batch = pa.table({"id": ["not a number"]})
    pipeline = client.open_pipeline(counters)
    pipeline.submit(batch)
    with pytest.raises(buftree.InvalidInputError, match="not a number") as raised:
        pipeline.close()
    assert raised.value.unacknowledged_batches == (batch,)


def test_nothing_commits_after_a_failed_batch(client: buftree.Client, counters: str) -> None:
    batch = pa.table({"id": ["not a number"]})
    with client.open_pipeline(counters) as pipeline:
        first, second = map(pipeline.submit, [_create_batch(0), batch])
        for future in (second.acknowledgement, second.result):
            assert isinstance(future.exception(TIMEOUT_SECONDS), buftree.InvalidInputError)
        with pytest.raises(buftree.InvalidInputError, match="not a number") as raised:
            pipeline.submit(_create_batch(1).to_reader())
    assert raised.value.unacknowledged_batches == (batch, _create_batch(1))
    assert _get_counts(first) == []
    assert read_export(client, counters)["count"].to_pylist() == [0]


def test_batch_that_cannot_be_read_leaves_the_pipeline_usable(
    client: buftree.Client, counters: str
) -> None:
    with client.open_pipeline(counters) as pipeline:
        with pytest.raises(IndexError):
            pipeline.submit([].pop)
        pipeline.submit(_create_batch(3))
    assert read_export(client, counters)["count"].to_pylist() == [3]


def test_exception_of_the_caller_saves_the_batches_and_leaves_no_pin(
    client: buftree.Client, counters: str
) -> None:
    with pytest.raises(KeyError), client.open_pipeline(counters) as pipeline:  # noqa: PT012
        submissions = [pipeline.submit(_create_batch(count)) for count in range(20)]
        raise KeyError
    assert all(item.acknowledgement.result(0) and item.result.done() for item in submissions)
    assert read_export(client, counters)["count"].to_pylist() == [19]
    assert _list_pins(client, counters) == []


def test_callback_of_a_future_may_submit(client: buftree.Client, counters: str) -> None:
    submissions = queue.SimpleQueue()
    with client.open_pipeline(counters, max_in_flight=1, max_pending_results=1) as pipeline:
        pipeline.submit(_create_batch(0)).acknowledgement.add_done_callback(
            lambda _: submissions.put([pipeline.submit(_create_batch(n)) for n in (1, 2, 3)])
        )
        later_submissions = submissions.get(timeout=TIMEOUT_SECONDS)
    assert list(map(_get_counts, later_submissions)) == [[0], [1], [2]]


def test_result_that_cannot_be_built_stays_readable(
    client: buftree.Client, counters: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def raise_error(*_: object) -> None:
        raise MemoryError

    client.execute(counters, _create_batch(0))
    with monkeypatch.context() as patch, client.open_pipeline(counters) as pipeline:
        patch.setattr("buftree._results.sort_distinct_rows", raise_error)
        submission = pipeline.submit(_create_batch(1))
    error = submission.result.exception(0)
    assert isinstance(error, buftree.UnknownOutcomeError)
    assert client.read_result(counters, error.sequence)["count"].to_pylist() == [0]


def test_error_of_a_future_leaves_the_context_unchanged(
    client: buftree.Client, counters: str
) -> None:
    pipeline = client.open_pipeline(counters)
    first, second = map(pipeline.submit, [_create_batch(0), pa.table({"unknown": [1]})])
    with pytest.raises(buftree.InvalidInputError) as raised, pipeline:
        second.result.result(TIMEOUT_SECONDS)
    assert raised.value.acknowledged_count == 1
    assert _get_counts(first) == []


def test_closing_the_client_raises_the_error_of_an_open_pipeline(
    cluster: LocalCluster, counters: str
) -> None:
    client = buftree.connect(cluster.directory)
    pipeline = client.open_pipeline(counters)
    pipeline.submit(pa.table({"unknown": [1]}))
    with pytest.raises(buftree.InvalidInputError, match="unknown"):
        client.close()
    pipeline.close()


def test_close_waits_for_the_batches_of_callbacks(client: buftree.Client, counters: str) -> None:
    submissions = []

    def submit_next_batch(_: object) -> None:
        if len(submissions) < 4:
            submissions.append(pipeline.submit(_create_batch(len(submissions))))
            submissions[-1].result.add_done_callback(submit_next_batch)

    with client.open_pipeline(counters) as pipeline:
        submit_next_batch(None)
    assert list(map(_get_counts, submissions)) == [[], [0], [1], [2]]


def test_discarded_result_has_expired(
    client: buftree.Client, counters: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(buftree.ResultStream, "_send_subscription", lambda *_: None)
    pipeline = client.open_pipeline(counters)
    submission = pipeline.submit(_create_batch(0))
    with pytest.raises(KeyError), pipeline:
        raise KeyError
    assert isinstance(submission.result.exception(0), buftree.ResultExpiredError)


def test_results_resume_after_an_outage(
    cluster: LocalCluster, counters: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def refuse_call(*_: object) -> None:
        raise buftree.RefusedError("injected")

    with buftree.connect(cluster.directory) as client:
        with monkeypatch.context() as patch:
            patch.setattr(client._gateways, "retry_timeout", 0)
            patch.setattr(buftree.ResultStream, "_read_from_gateway", refuse_call)
            pipeline = client.open_pipeline(counters)
            error = pipeline.submit(_create_batch(0)).result.exception(TIMEOUT_SECONDS)
        with pipeline:
            submission = pipeline.submit(_create_batch(1))
        assert _get_counts(submission) == [0]
        assert client.read_result(counters, error.sequence).num_rows == 0
