"""HTTPS requests that fail over between gateways, by the rules in docs/guides/researchers.md."""

import http.client
import json
import random
import ssl
import time
import urllib.request
import uuid
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from ruvale.errors import GatewayUnreachableError, RefusalError, create_refusal

_WAIT_SECONDS = 1
_INITIAL_SOCKET_TIMEOUT_SECONDS = 1.5
_MAX_SOCKET_TIMEOUT_SECONDS = 12
_RETRY_DELAY_SECONDS = 0.2
_RESPONSE_TIMEOUT_SECONDS = 20
_MAX_OUTAGE_SECONDS = 10
_MAX_IMMEDIATE_FAILURE_SECONDS = 0.5
GATEWAY_FAILURE_CODES = ("unavailable", "control_unavailable")


@dataclass(frozen=True)
class Response:
    status: int
    headers: http.client.HTTPMessage
    document: dict[str, Any]


class Transport:
    """Sends idempotent requests. An unresponsive gateway is abandoned after a socket timeout."""

    def __init__(self, gateways: Sequence[str], token: str, ca_certificate: str) -> None:
        self._gateways = random.sample(list(gateways), len(gateways))
        # Without the default handlers, no redirect is followed and no status is an exception.
        self._opener = urllib.request.OpenerDirector()
        self._opener.add_handler(urllib.request.ProxyHandler())
        tls = ssl.create_default_context(cafile=ca_certificate)
        revocation_lists = Path(ca_certificate).with_name("crl.pem")
        if revocation_lists.exists():
            tls.load_verify_locations(revocation_lists)
            tls.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF
        self._opener.add_handler(urllib.request.HTTPSHandler(context=tls))
        self._opener.add_handler(urllib.request.UnknownHandler())
        self._headers = {
            "Authorization": f"Bearer {token}",
            "Content-Type": "application/yaml",
            "Prefer": f"wait={_WAIT_SECONDS}",
        }

    def send_request(
        self, path: str, body: str | None = None, timeout: float = 0, method: str | None = None
    ) -> Response:
        """By default POST `body`, or GET without one. Raise the refusal unless the status is 2xx.

        `timeout` is the query's remaining time in seconds, which extends the retries. It is
        negative once the query's timeout has passed.
        """
        last_contact = time.monotonic()
        deadline = last_contact + timeout + _RESPONSE_TIMEOUT_SECONDS
        socket_timeout = _INITIAL_SOCKET_TIMEOUT_SECONDS
        failure: Exception | None = None
        headers = {**self._headers, "Idempotency-Key": str(uuid.uuid4())}
        data = None if body is None else body.encode()
        has_abandoned_copy = False
        while True:
            delay = _RETRY_DELAY_SECONDS
            for gateway in self._gateways:
                start = time.monotonic()
                if start >= deadline:
                    break
                try:
                    url = gateway.rstrip("/") + path
                    request = urllib.request.Request(url, data, headers, method=method)
                    return self._send_to_gateway(
                        request, min(socket_timeout, deadline - start), deadline
                    )
                except RefusalError as refusal:
                    if refusal.code not in GATEWAY_FAILURE_CODES:
                        if has_abandoned_copy:
                            _mark_unrecorded_refusal(refusal)
                        raise
                    has_abandoned_copy = True
                    failure = refusal
                    delay = max(delay, refusal.retry_delay_seconds)
                    last_contact = time.monotonic()
                except (
                    OSError,
                    http.client.HTTPException,
                    json.JSONDecodeError,
                    UnicodeDecodeError,
                ) as error:
                    failure = error
                    if time.monotonic() - start > _MAX_IMMEDIATE_FAILURE_SECONDS:
                        has_abandoned_copy = True
                        last_contact = time.monotonic()
                self._gateways = sorted(self._gateways, key=gateway.__eq__)
            now = time.monotonic()
            if now + delay > deadline or now > last_contact + _MAX_OUTAGE_SECONDS:
                break
            time.sleep(delay)
            socket_timeout = min(2 * socket_timeout, _MAX_SOCKET_TIMEOUT_SECONDS)
        if isinstance(failure, RefusalError):
            raise failure
        raise GatewayUnreachableError(f"no answer from {self._gateways}: {failure}") from failure

    def _send_to_gateway(
        self, request: urllib.request.Request, timeout: float, deadline: float
    ) -> Response:
        with self._opener.open(request, timeout=timeout) as response:
            # `timeout` limits each read, not their sum.
            content = bytearray()
            while chunk := response.read1():
                if time.monotonic() > deadline:
                    raise TimeoutError("the response did not arrive completely")
                content += chunk
        document = json.loads(content)
        if response.status >= http.HTTPStatus.MULTIPLE_CHOICES:
            retry_after = response.headers.get("Retry-After", "")
            raise create_refusal(document, int(retry_after) if retry_after.isdecimal() else 0)
        return Response(response.status, response.headers, document)


def _mark_unrecorded_refusal(refusal: RefusalError) -> None:
    """The ledger has no entry of such a refusal, so it would admit a late copy of the request."""
    if refusal.code == "overloaded" and "debited" not in refusal.problem:
        refusal.mark_outcome_unknown()
