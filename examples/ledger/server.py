"""The HTTP service of Gulfstar Ledger. README.md describes its endpoints."""

import argparse
import contextlib
import json
import logging
import math
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Callable, Mapping, Optional
from urllib.parse import parse_qsl, urlsplit

import psycopg

import ledger
from cluster_client import ClusterClient, Connection, UnavailableError

MAX_BODY_BYTES = 16 << 20
REQUEST_ID_REUSED = "22023"

Operation = Callable[[Connection], dict[str, int]]


class RequestError(Exception):
    def __init__(self, message: str, status: HTTPStatus = HTTPStatus.BAD_REQUEST) -> None:
        super().__init__(message)
        self.status = status


def parse_integer(text: Optional[str], name: str) -> int:
    if text is None or not text.isdecimal() or len(text) > 18:
        raise RequestError(f"{name} must be a non-negative integer of at most 18 digits")
    return int(text)


def parse_receipt(body: bytes) -> ledger.Receipt:
    with contextlib.suppress(ValueError, TypeError, RecursionError):
        receipt = ledger.Receipt(**json.loads(body))
        if (type(receipt.user_id), type(receipt.amount_cents), type(receipt.merchant)) == (int, int, str):
            receipt.merchant.encode()  # JSON allows unpaired surrogates, and UTF-8 does not.
            return receipt
    raise RequestError("expected a JSON object with user_id (integer), amount_cents (integer) "
                       "and merchant (string)")


class LedgerServer(ThreadingHTTPServer):
    request_queue_size = 128

    def __init__(self, address: tuple[str, int], client: ClusterClient) -> None:
        super().__init__(address, RequestHandler)
        self.client = client


class RequestHandler(BaseHTTPRequestHandler):
    server: LedgerServer
    timeout = 30

    def do_GET(self) -> None:
        self._serve_request(self._parse_read)

    def do_POST(self) -> None:
        self._serve_request(self._parse_write)

    def _parse_read(self) -> Operation:
        url = urlsplit(self.path)
        if url.path != "/total":
            raise RequestError("the path must be /total", HTTPStatus.NOT_FOUND)
        query = dict(parse_qsl(url.query))
        user_id = parse_integer(query.get("user_id"), "user_id")
        index_text = query.get("min_commit_index")
        min_commit_index = parse_integer(index_text, "min_commit_index") if index_text else None
        return lambda connection: ledger.read_total(connection, user_id, min_commit_index)

    def _parse_write(self) -> Operation:
        body_bytes = parse_integer(self.headers["Content-Length"], "Content-Length")
        if body_bytes > MAX_BODY_BYTES:
            raise RequestError(f"the body exceeds {MAX_BODY_BYTES} bytes",
                               HTTPStatus.REQUEST_ENTITY_TOO_LARGE)
        body = self.rfile.read(body_bytes)
        # A truncated CSV file may still be valid, and would use up the request ID.
        if len(body) != body_bytes:
            raise RequestError(f"the body has {len(body)} bytes, but Content-Length is {body_bytes}")
        # The caller chooses the request ID, so that its own retries are safe too.
        request_id = self.headers["Idempotency-Key"]
        if not request_id:
            raise RequestError("the Idempotency-Key header is missing")
        if self.path == "/receipts":
            receipt = parse_receipt(body)
            return lambda connection: ledger.add_receipt(connection, receipt, request_id)
        if self.path == "/uploads":
            return lambda connection: ledger.upload_receipts(connection, body, request_id)
        raise RequestError("the path must be /receipts or /uploads", HTTPStatus.NOT_FOUND)

    def _serve_request(self, parse_request: Callable[[], Operation]) -> None:
        try:
            self._send_json(HTTPStatus.OK, self.server.client.run_with_retries(parse_request()))
        except RequestError as error:
            self._send_json(error.status, {"error": str(error)})
        except UnavailableError as error:
            self._send_json(HTTPStatus.SERVICE_UNAVAILABLE, {"error": str(error)}, error.retry_delay_s)
        except (psycopg.DataError, psycopg.IntegrityError) as error:
            status = HTTPStatus.CONFLICT if error.sqlstate == REQUEST_ID_REUSED else HTTPStatus.BAD_REQUEST
            self._send_json(status, {"error": error.diag.message_primary or str(error)})
        except psycopg.errors.ProgramLimitExceeded as error:
            self._send_json(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, {"error": error.diag.message_primary})
        except psycopg.Error:
            logging.exception("the request failed")
            self._send_json(HTTPStatus.INTERNAL_SERVER_ERROR, {"error": "internal error"})

    def _send_json(self, status: HTTPStatus, document: Mapping[str, object],
                   retry_delay_s: Optional[float] = None) -> None:
        body = json.dumps(document).encode() + b"\n"
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        if retry_delay_s is not None:
            self.send_header("Retry-After", str(math.ceil(retry_delay_s)))
        self.end_headers()
        self.wfile.write(body)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("connection_string", help="a libpq connection string that lists the nodes")
    parser.add_argument("--host", default="127.0.0.1", help="the address to listen on")
    parser.add_argument("--port", type=int, default=8080, help="the port to listen on; 0 picks an unused one")
    parser.add_argument("--retry-timeout-s", type=float, default=30, help="how long to retry before a 503")
    arguments = parser.parse_args()

    client = ClusterClient(arguments.connection_string, arguments.retry_timeout_s)
    client.run_with_retries(ledger.create_schema)
    with LedgerServer((arguments.host, arguments.port), client) as server:
        print(f"listening on http://{arguments.host}:{server.server_port}", flush=True)
        with contextlib.suppress(KeyboardInterrupt):
            server.serve_forever()


if __name__ == "__main__":
    main()
