"""A researcher's client for one project."""

import codecs
import datetime
import io
import json
import os
import re
import subprocess
import time
import warnings
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from http import HTTPStatus
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlencode

import pandas as pd

from ruvale.errors import (
    UNKNOWN_OUTCOME_SUFFIX,
    GatewayUnreachableError,
    OverloadedError,
    RefusalError,
    ResultWarning,
    RuvaleError,
)
from ruvale.transport import GATEWAY_FAILURE_CODES, Response, Transport

Query = str | os.PathLike[str] | Mapping[str, Any]
"""A query as YAML or JSON text, as the path of a file, or as a mapping."""

_ATTRITION_COLUMNS = ["step", "count", "excluded", "warning"]
_HISTORY_COLUMNS = [
    "query_id",
    "name",
    "status",
    "code",
    "epoch",
    "epsilon_spent",
    "member",
    "submitted_at",
]


@dataclass(frozen=True)
class Result:
    """A released result."""

    frame: pd.DataFrame
    """One row for each cell, survival interval, quantile or regression term."""

    document: dict[str, Any]
    """The result as the gateway stores it, with regression matrices."""

    epoch: int
    newer_epoch: int | None

    warnings: tuple[str, ...] = ()
    """Why estimates are null or may be biased. Each is also issued as a `ResultWarning`."""

    measures: Mapping[str, pd.DataFrame] = field(default_factory=dict)
    """The frame of each entry of the query's `measures`; `frame` then has the rows of all."""

    attrition: pd.DataFrame = field(
        default_factory=lambda: pd.DataFrame(columns=_ATTRITION_COLUMNS)
    )
    """The persons who remain after each step of the query's `attrition`."""


class Client:
    """Runs queries. Repeating a call after any failure never debits a query twice."""

    def __init__(
        self,
        project: str,
        *,
        gateways: Sequence[str],
        token: str,
        ca_certificate: str | os.PathLike[str],
    ) -> None:
        self._project_path = f"/v1/projects/{quote(project, safe='')}"
        self._transport = Transport(gateways, token, os.fspath(ca_certificate))

    @classmethod
    def from_profile(cls, project: str, profile: str | os.PathLike[str] | None = None) -> "Client":
        """Read a profile or a local cluster's directory (default: as the command line does)."""
        default = os.environ.get("RUVALE_PROFILE", "~/.config/ruvale")
        directory = Path(profile or default).expanduser()
        try:
            gateways = json.loads((directory / "profile.json").read_text())["gateways"]
            token = (directory / "tokens" / "projects" / project).read_text().strip()
        except FileNotFoundError as error:
            raise RuvaleError(
                f"{error.filename} does not exist; run 'ruvale profile init'"
                f" and 'ruvale profile token --project {project}'"
            ) from error
        return cls(project, gateways=gateways, token=token, ca_certificate=directory / "ca.pem")

    def run_query(self, query: Query, *, epoch: int | None = None, timeout: int = 60) -> Result:
        """Return the stored result of `query`, or run it on `epoch` (default: the newest).

        A query that waits longer than `timeout` seconds for a site or for capacity is refused.
        One that is still running 20 s later raises `GatewayUnreachableError`.
        """
        response = self._retry_while_overloaded(_format_query(query), epoch, timeout)
        header = response.headers["Ruvale-Newer-Epoch"]
        return _create_result(response.document, int(header) if header else None)

    def estimate_query(
        self, query: Query, *, assume: Mapping[str, float] | None = None
    ) -> dict[str, Any]:
        """Validate `query` and return its cost, its noise and `free`. This spends nothing.

        With `assume={"persons": 10000, "events": 500}`, `predictions` has each measure's chance of
        release and interval width in such a group.
        """
        path = f"{self._project_path}/queries?dry_run=true"
        if assume is not None:
            text = ",".join(f"{name}={value}" for name, value in assume.items())
            path += f"&{urlencode({'assume': text})}"
        return self._transport.send_request(path, _format_query(query)).document

    def cancel_query(self, query_id: str) -> dict[str, Any]:
        """End an open query, and return its entry of the history. A debit is not refunded."""
        path = f"{self._project_path}/queries/{quote(query_id, safe='')}"
        return self._transport.send_request(path, method="DELETE").document

    def fetch_history(self) -> pd.DataFrame:
        """Return one row for each of the project's queries, newest first."""
        path = f"{self._project_path}/queries"
        page = self._transport.send_request(path).document
        entries = page["queries"]
        while "next_before" in page:
            page = self._transport.send_request(f"{path}?before={page['next_before']}").document
            entries += page["queries"]
        return pd.DataFrame(entries, columns=_HISTORY_COLUMNS)

    def fetch_budget(self) -> dict[str, Any]:
        return self._transport.send_request(self._project_path).document

    def fetch_latest_epoch(self) -> int:
        return int(self._transport.send_request("/v1/epochs").document["latest"])

    def fetch_schema(self) -> dict[str, Any]:
        """Return the network's sites, columns and limits."""
        return self._transport.send_request("/v1/schema").document

    def _retry_while_overloaded(self, text: str, epoch: int | None, timeout: float) -> Response:
        deadline = time.monotonic() + timeout
        is_outcome_unknown = False
        while True:
            try:
                return self._submit_query(text, epoch, timeout)
            except RefusalError as refusal:
                is_outcome_unknown |= refusal.problem.get("outcome_unknown", False)
                timeout = deadline - time.monotonic() - refusal.retry_delay_seconds
                is_overloaded = isinstance(refusal, OverloadedError)
                if not is_overloaded or refusal.retry_delay_seconds == 0 or timeout <= 0:
                    if is_outcome_unknown:
                        refusal.mark_outcome_unknown()
                    raise
                time.sleep(refusal.retry_delay_seconds)

    def _submit_query(self, text: str, epoch: int | None, timeout: float) -> Response:
        deadline = time.monotonic() + timeout
        parameters: dict[str, object] = {"format": "rows", "timeout": max(1, int(timeout))}
        if epoch is not None:
            parameters["epoch"] = epoch
        path = f"{self._project_path}/queries?{urlencode(parameters)}"
        query_id = None
        try:
            response = self._transport.send_request(path, text, timeout)
            while response.status == HTTPStatus.ACCEPTED:
                query_id = response.document["query_id"]
                path = f"{response.headers['Location']}?format=rows"
                response = self._transport.send_request(path, None, deadline - time.monotonic())
        except RefusalError as refusal:
            # Such a refusal says nothing of an earlier attempt, which a gateway may have admitted.
            may_be_admitted = query_id or refusal.code in GATEWAY_FAILURE_CODES
            if may_be_admitted and "debited" not in refusal.problem:
                refusal.mark_outcome_unknown()
            raise
        except GatewayUnreachableError as error:
            is_late = query_id and time.monotonic() > deadline
            cause = f"query {query_id} did not finish within its timeout" if is_late else error
            raise GatewayUnreachableError(f"{cause}{UNKNOWN_OUTCOME_SUFFIX}") from error
        return response


def run_on_dummy_data(
    query: Query, *, people: int = 100_000, command: Sequence[str] = ("ruvale",)
) -> Result:
    """Run `query` on generated records with the command line `command`. This spends nothing."""
    arguments = [*command, "query", "--dummy-data", "--rows", "--people", str(people), "-"]
    try:
        process = subprocess.run(
            arguments, input=_format_query(query).encode(), capture_output=True, check=False
        )
    except FileNotFoundError as error:
        raise RuvaleError(f"{command[0]} is not on PATH; pass its path as command") from error
    if process.returncode != 0:
        raise RuvaleError(process.stderr.decode(errors="replace").strip())
    return _create_result(json.loads(process.stdout), None)


def _create_result(document: dict[str, Any], newer_epoch: int | None) -> Result:
    frame = _pop_frame(document)
    measures = {name: _pop_frame(table) for name, table in document.pop("tables", {}).items()}
    attrition = _pop_frame(
        document.pop("attrition_table", {"columns": _ATTRITION_COLUMNS, "rows": []})
    )
    messages = tuple(document.pop("all_warnings", ()))
    document.pop("query", None)
    for message in messages:
        warnings.warn(message, ResultWarning, stacklevel=3)
    return Result(frame, document, document["epoch"], newer_epoch, messages, measures, attrition)


def _pop_frame(table: dict[str, Any]) -> pd.DataFrame:
    return pd.DataFrame(table.pop("rows"), columns=table.pop("columns"))


def _format_query(query: Query) -> str:
    # A query has at least two fields, so a single line that ends like this is a file name.
    if isinstance(query, str) and not re.fullmatch(r".*\.(ya?ml|json)", query):
        return query
    if isinstance(query, Mapping):
        _check_weights(query)
        return json.dumps(query, ensure_ascii=False, default=_convert_value)
    return _read_query_file(Path(query))


def _read_query_file(path: Path) -> str:
    """Windows PowerShell writes UTF-16 with a byte-order mark."""
    content = path.read_bytes()
    is_utf16 = content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    try:
        return io.TextIOWrapper(io.BytesIO(content), "utf-16" if is_utf16 else "utf-8-sig").read()
    except UnicodeDecodeError as error:
        raise RuvaleError(
            f"{path} is neither UTF-8 nor UTF-16 with a byte-order mark; save it as UTF-8"
        ) from error


def _check_weights(fields: Mapping[str, Any]) -> None:
    """Refuse labelled weights: JSON drops the labels, and the gateway assigns them by position."""
    weights = fields.get("weights")
    if isinstance(weights, pd.Series) and not weights.index.equals(pd.RangeIndex(len(weights))):
        raise RuvaleError(
            "weights has an index, but is read by position; sort it like the strata, as a list"
        )
    for value in fields.values():
        if isinstance(value, Mapping):
            _check_weights(value)


def _convert_value(value: object) -> object:
    """Return the JSON form of a date, a range, or a NumPy or pandas array or number."""
    if isinstance(value, datetime.date):
        return value.strftime("%Y-%m-%d")
    if isinstance(value, range):
        return list(value)
    if hasattr(value, "tolist"):
        return value.tolist()
    raise TypeError(f"a query cannot contain a value of type {type(value).__name__}")
