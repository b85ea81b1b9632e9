"""Sends a paper's queries to one epoch, for a script with the arguments PROJECT [SHARE]."""

import re
import sys

import ruvale

# The shares in a paper's queries add up to this.
WRITTEN_SHARE = 0.5
# The part of the project's budget to spend. The default fits a network's default limit for a query.
SHARE = float(sys.argv[2]) if len(sys.argv) > 2 else 0.1

client = ruvale.Client.from_profile(sys.argv[1])
epoch = client.fetch_latest_epoch()


def submit_query(text: str) -> ruvale.Result:
    """Run the query with its `budget_share` scaled to SHARE."""
    scaled = re.sub(
        r"(?<=budget_share: )[\d.]+", lambda x: f"{float(x[0]) * SHARE / WRITTEN_SHARE:.6f}", text
    )
    return client.run_query(scaled, epoch=epoch, timeout=600)
