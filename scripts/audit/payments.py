"""A payment server that declines, fails, answers late and drops answers.

It has a process of its own. Among the recorder's threads it fell behind, and then every retry timed
out in its queue.
"""

import json
import random
import threading
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from multiprocessing import get_context
from multiprocessing.connection import Connection
from urllib.parse import parse_qsl, urlsplit

from record import Json, Payment, Record

LONGER_THAN_THE_SHOP_WAITS_S = 3.5


def serve(record: Record, seed: int) -> str:
    """Runs until the recorder ends, and returns its URL."""
    context = get_context("spawn")
    reports, reporter = context.Pipe(duplex=False)
    context.Process(target=run_server, args=[reporter, seed], daemon=True).start()
    port = reports.recv()

    def keep_reports() -> None:
        with suppress(EOFError):
            while True:
                record.payments += reports.recv()

    threading.Thread(target=keep_reports, daemon=True).start()
    return f"http://127.0.0.1:{port}"


def run_server(reporter: Connection, seed: int) -> None:
    dice, lock = random.Random(seed), threading.Lock()
    verdicts: dict[str, bool] = {}
    refunded: set[str] = set()
    labels: dict[str, str] = {}
    unreported: list[Payment] = []

    def apply(path: str, key: str, label: str, body: Json) -> bool:
        reference = body["reference"]
        with lock:
            if path == "/refunds":
                refunded.add(reference)
                approved = True
            else:
                is_good = dice.random() < 0.85 and reference not in refunded
                approved = verdicts.setdefault(key, is_good)
                if approved:
                    labels[reference] = label
            unreported.append(Payment(path, key, reference, approved, body.get("card")))
            return approved

    def page(query: dict[str, str]) -> Json:
        with lock:
            later = sorted(reference for reference in labels if reference > query.get("after", ""))
            charges = [
                {"reference": it, "label": labels[it], "refunded": it in refunded}
                for it in later[: int(query["limit"])]
            ]
        return {"charges": charges, "next": charges[-1]["reference"] if charges else None}

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = json.dumps(page(dict(parse_qsl(urlsplit(self.path).query)))).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def do_POST(self) -> None:
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            key, label = self.headers["Idempotency-Key"], self.headers.get("Charge-Label", "")
            approved = apply(self.path, key, label, body)
            luck = dice.random()
            if luck < 0.05:
                time.sleep(LONGER_THAN_THE_SHOP_WAITS_S)
            elif luck > 0.15:
                self.send_response(500 if luck < 0.25 else 200 if approved else 402)
                self.send_header("Content-Length", "0")
                self.end_headers()

        def log_message(self, format: str, *args: object) -> None:
            pass

    class Server(ThreadingHTTPServer):
        request_queue_size = 1024

        def handle_error(self, request: object, client_address: object) -> None:
            """A node that is killed leaves its request half sent."""

    server = Server(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    reporter.send(server.server_port)
    while True:
        time.sleep(0.05)
        with lock:
            batch, unreported[:] = list(unreported), []
        # This fails, and ends the process, once the recorder has gone.
        reporter.send(batch)
