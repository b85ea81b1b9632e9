"""Client for Ruvale's linked cohort statistics."""

from ruvale.client import Client, Result, run_on_dummy_data
from ruvale.errors import (
    AuthenticationError,
    BudgetExceededError,
    EpochExpiredError,
    GatewayUnreachableError,
    InvalidQueryError,
    OverloadedError,
    RefusalError,
    ResultWarning,
    RuvaleError,
    SiteUnavailableError,
)

__all__ = [
    "AuthenticationError",
    "BudgetExceededError",
    "Client",
    "EpochExpiredError",
    "GatewayUnreachableError",
    "InvalidQueryError",
    "OverloadedError",
    "RefusalError",
    "Result",
    "ResultWarning",
    "RuvaleError",
    "SiteUnavailableError",
    "run_on_dummy_data",
]
