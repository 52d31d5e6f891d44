"""One caller asks for a whole chat fifty times a second, while others post to it and read it."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from typing import Any
from urllib.parse import urlsplit

from local_cluster import LocalCluster

POSTS, POST_BYTES = 40_000, 300
SECONDS = 10
THREADS = 128
OK, REFUSED = 200, 429

Result = tuple[int, float]


def greedy_caller(cluster: LocalCluster) -> dict[str, Any]:
    node, local = cluster.nodes[0], threading.local()

    def call(path: str, args: dict[str, Any], due: float = 0) -> Result:
        """The status, and the milliseconds since the call was due."""
        if not hasattr(local, "connection"):
            local.connection = HTTPConnection(urlsplit(node.url).netloc, timeout=30)
        local.connection.request("POST", f"/v1/objects/{path}", json.dumps(args).encode())
        reply = local.connection.getresponse()
        reply.read()
        return reply.status, (time.monotonic() - due) * 1000

    def offer(rate: int, path: str, args: dict[str, Any]) -> dict[str, Any]:
        with ThreadPoolExecutor(THREADS) as pool:
            began, calls = time.monotonic(), []
            for due in (began + nth / rate for nth in range(rate * SECONDS)):
                time.sleep(max(0, due - time.monotonic()))
                calls.append(pool.submit(call, path, args, due))
        return summary([call.result() for call in calls])

    chat, post = f"chat/lobby@{node.site}", {"user": "ann", "text": "x" * POST_BYTES}
    with ThreadPoolExecutor(32) as pool:
        filled = sum(
            it[0] == OK for it in pool.map(lambda _: call(f"{chat}/post", post), range(POSTS))
        )
    streams = {
        "greedy": (50, f"{chat}/recent", {"limit": 10**9}),
        "posts": (200, f"{chat}/post", post),
        "reads": (50, f"{chat}/length", {}),
        "neighbour": (100, f"register/next@{node.site}/put", {"value": 1}),
    }
    with ThreadPoolExecutor(len(streams)) as pool:
        figures = dict(zip(streams, pool.map(lambda it: offer(*it), streams.values()), strict=True))
    length = json.loads(node.ask(f"/v1/objects/{chat}/length") or "{}").get("result")
    return figures | {"passed": length == filled + figures["posts"]["succeeded"]}


def summary(results: list[Result]) -> dict[str, Any]:
    """The times are of the calls that were not refused."""
    times = sorted(ms for status, ms in results if status != REFUSED) or [float("nan")]
    return {
        "calls": len(results),
        "succeeded": sum(status == OK for status, _ in results),
        "refused": sum(status == REFUSED for status, _ in results),
        "p50_ms": round(times[len(times) // 2], 1),
        "p99_ms": round(times[len(times) * 99 // 100], 1),
    }
