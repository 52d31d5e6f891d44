"""Work that goes on in the background of a `with` block."""

import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

Act = Callable[[], object]


@contextmanager
def repeating(acts: Sequence[Act], pause_s: float = 0) -> Iterator[None]:
    """Meanwhile each act is done again and again, on a thread of its own."""
    ending = threading.Event()

    def repeat(act: Act) -> None:
        while not ending.wait(pause_s):
            act()

    with ThreadPoolExecutor(len(acts)) as pool:
        loops = [pool.submit(repeat, act) for act in acts]
        try:
            yield
        finally:
            ending.set()
    for loop in loops:
        loop.result()
