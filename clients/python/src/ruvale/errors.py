"""The errors and warnings that the client raises."""

from typing import Any

UNKNOWN_OUTCOME_SUFFIX = ". The query may be debited; if so, repeating it is free"


class ResultWarning(UserWarning):
    """A released result has a null estimate, or may be biased; the message says why."""


class RuvaleError(Exception):
    """The base class of all errors of this package."""


class GatewayUnreachableError(RuvaleError):
    """No answer arrived in time. Submitting the same query again never debits it twice."""


class RefusalError(RuvaleError):
    """An RFC 9457 problem document from a gateway."""

    def __init__(self, problem: dict[str, Any], retry_delay_seconds: int = 0) -> None:
        super().__init__(problem, retry_delay_seconds)
        self.retry_delay_seconds = retry_delay_seconds
        self.problem = problem
        self.code: str = problem["code"]
        self.retryable: bool = problem.get("retryable", False)
        self.site: str | None = problem.get("site")

    def __str__(self) -> str:
        return f"{self.code}: {self.problem.get('detail', '')}"

    def mark_outcome_unknown(self) -> None:
        """Add that the query may be debited, unless the problem reports a debit already."""
        if not self.problem.get("debited"):
            detail = self.problem.get("detail", "") + UNKNOWN_OUTCOME_SUFFIX
            self.problem.update(debited=True, outcome_unknown=True, detail=detail)


class InvalidQueryError(RefusalError):
    """The query is not valid; the message names the position."""


class AuthenticationError(RefusalError):
    """The token is unknown, revoked or for another project."""


class BudgetExceededError(RefusalError):
    """The project's remaining budget is smaller than the query's cost."""


class SiteUnavailableError(RefusalError):
    """The required site `site` did not answer before the timeout."""


class EpochExpiredError(RefusalError):
    """The query names an epoch outside the retention window."""


class OverloadedError(RefusalError):
    """The queues stayed full until the timeout."""


_CLASSES_BY_CODE: dict[str, type[RefusalError]] = {
    "invalid_query": InvalidQueryError,
    "unauthenticated": AuthenticationError,
    "budget_exceeded": BudgetExceededError,
    "site_unavailable": SiteUnavailableError,
    "epoch_expired": EpochExpiredError,
    "overloaded": OverloadedError,
}


def create_refusal(problem: dict[str, Any], retry_delay_seconds: int) -> RefusalError:
    """Return the most specific error for the `code` of `problem`."""
    return _CLASSES_BY_CODE.get(problem["code"], RefusalError)(problem, retry_delay_seconds)
