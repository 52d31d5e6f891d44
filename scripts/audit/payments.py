"""A payment server that declines, fails, answers late and drops answers."""

import json
import random
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from record import Json, Payment, Record

LONGER_THAN_THE_SHOP_WAITS_S = 3.5


def serve(record: Record, seed: int) -> str:
    """Runs until the process ends, and returns its URL."""
    dice, lock = random.Random(seed), threading.Lock()
    verdicts: dict[str, bool] = {}
    refunded: set[str] = set()

    def apply(path: str, key: str, body: Json) -> bool:
        reference = body["reference"]
        with lock:
            if path == "/refunds":
                refunded.add(reference)
                approved = True
            else:
                approved = verdicts.setdefault(key, dice.random() < 0.85)
                approved &= reference not in refunded
            record.payments.append(Payment(path, key, reference, approved, body.get("card")))
            return approved

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            approved = apply(self.path, self.headers["Idempotency-Key"], body)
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
    return f"http://127.0.0.1:{server.server_port}"
