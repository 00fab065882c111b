"""Thread pools.

ThreadPoolExecutor joins calls that may block forever at exit, and takes no call once the main
thread has returned, although other threads still run.
"""

import collections
import functools
import operator
import queue
import threading
from collections.abc import Callable
from concurrent.futures import Executor, Future
from typing import Any, TypeVar

_T = TypeVar("_T")

_IDLE_TIMEOUT_SECONDS = 1.0


class InterruptSafeCondition(threading.Condition):
    """Its `with` runs no Python code, in which a KeyboardInterrupt could leave the lock held."""

    __enter__: Any = property(operator.attrgetter("_lock.__enter__"))
    __exit__: Any = property(operator.attrgetter("_lock.__exit__"))


def create_future() -> Future[Any]:
    """Returns a future whose lock an interrupted caller cannot leave held."""
    future: Future[Any] = Future()
    future._condition = InterruptSafeCondition()
    return future


class ClientThread(threading.Thread):
    """A daemon thread of the client. The exit handlers wait for the work that must finish."""

    def __init__(self, target: Callable[[], None], name: str) -> None:
        super().__init__(target=target, name=name, daemon=True)
        self._is_running = False

    def run(self) -> None:
        self._is_running = True
        super().run()

    @property
    def daemon(self) -> bool:  # type: ignore[override]
        """False for the thread itself, because a thread that a callback starts inherits it."""
        return not (self._is_running and threading.current_thread() is self)


def _run_call(function: Callable[[], _T], future: Future[_T]) -> None:
    if not future.set_running_or_notify_cancel():
        return
    try:
        future.set_result(function())
    except BaseException as error:
        future.set_exception(error)
        # The traceback refers to this frame.
        del function, future


class DaemonPool:
    """Runs each call at once, in an idle or a new daemon thread. Thread-safe.

    Reuse matters because Thread.start blocks until the new thread has been scheduled.
    """

    def __init__(self, thread_name: str) -> None:
        self._thread_name = thread_name
        self._tasks: queue.SimpleQueue[Callable[[], None]] = queue.SimpleQueue()
        # Counts the idle threads for which no task is queued.
        self._idle_count = 0
        self._idle_lock = threading.Lock()

    def start_call(self, function: Callable[[], _T]) -> Future[_T]:
        future: Future[_T] = create_future()
        if not self._reserve_idle_thread():
            ClientThread(self._run_tasks, self._thread_name).start()
        self._tasks.put(functools.partial(_run_call, function, future))
        return future

    def _run_tasks(self) -> None:
        while True:
            try:
                task = self._tasks.get(timeout=_IDLE_TIMEOUT_SECONDS)
            except queue.Empty:
                if self._reserve_idle_thread():
                    return
                continue
            task()
            del task
            with self._idle_lock:
                self._idle_count += 1

    def _reserve_idle_thread(self) -> bool:
        with self._idle_lock:
            if self._idle_count == 0:
                return False
            self._idle_count -= 1
            return True


class BoundedPool(Executor):
    """Runs calls in order on at most `thread_count` threads, which end when idle. Thread-safe."""

    def __init__(self, thread_count: int, thread_name: str) -> None:
        self._max_thread_count = thread_count
        self._thread_name = thread_name
        # Guards the attributes below.
        self._lock = threading.Lock()
        self._has_task = threading.Condition(self._lock)
        self._is_idle = threading.Condition(self._lock)
        self._tasks: collections.deque[Callable[[], None]] = collections.deque()
        self._threads: set[threading.Thread] = set()
        self._thread_count = 0
        self._unfinished_count = 0

    def submit(self, function: Callable[..., _T], /, *args: Any, **kwargs: Any) -> Future[_T]:
        future: Future[_T] = create_future()
        call = functools.partial(function, *args, **kwargs)
        with self._lock:
            if self._thread_count < min(self._unfinished_count + 1, self._max_thread_count):
                ClientThread(self._run_tasks, self._thread_name).start()
                self._thread_count += 1
            self._unfinished_count += 1
            self._tasks.append(functools.partial(_run_call, call, future))
            self._has_task.notify()
        return future

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        """Waits for every call, unless it is called from one, such as by a future's callback."""
        if threading.current_thread() in self._threads:
            return
        with self._lock:
            self._is_idle.wait_for(lambda: self._unfinished_count == 0)

    def _run_tasks(self) -> None:
        self._threads.add(threading.current_thread())
        while task := self._take_task():
            task()
            del task
            with self._lock:
                self._unfinished_count -= 1
                self._is_idle.notify_all()

    def _take_task(self) -> Callable[[], None] | None:
        with self._lock:
            if self._has_task.wait_for(lambda: self._tasks, _IDLE_TIMEOUT_SECONDS):
                return self._tasks.popleft()
            self._thread_count -= 1
            self._threads.remove(threading.current_thread())
            return None
