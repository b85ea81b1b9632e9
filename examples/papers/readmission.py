"""Risk-standardized readmission after heart failure, by hospital, after Keenan et al. (2008).

Usage: python readmission.py PROJECT [SHARE]. It spends that share of the budget, and prints JSON.
"""

from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import ruvale
from study import submit_query

DIRECTORY = Path(__file__).parent / "readmission"
RISK_GROUP_COUNT = 10


def run_query(fields: str) -> ruvale.Result:
    query = (DIRECTORY / "cohort.yaml").read_text() + fields
    return submit_query(query)


def list_estimates(
    names: Any, estimates: Any, lower: Any = None, upper: Any = None
) -> pd.DataFrame:
    return pd.DataFrame({"name": names, "estimate": estimates, "lower": lower, "upper": upper})


def list_column(names: Any, frame: pd.DataFrame, column: str) -> pd.DataFrame:
    return list_estimates(names, frame[column], frame.lower_95, frame.upper_95)


def compute_logit(probabilities: Any) -> Any:
    return np.log(probabilities / (1 - probabilities))


def compare_rates(groups: str, share: float) -> pd.DataFrame:
    """Return the observed and the expected rate of each group that has both."""
    measures = run_query(
        f"{risk}group_by: {{label: {groups}}}\nbudget_share: {share}\nmeasures:\n"
        "  observed: {type: rate, event: readmitted}\n"
        "  expected: {type: mean, value: risk, min: 0, max: 1}"
    ).measures
    frame = measures["observed"].assign(expected=measures["expected"]["mean"])
    return frame.dropna(subset=["label", "rate", "expected"])


table_1 = run_query((DIRECTORY / "table_1.yaml").read_text())
model = run_query((DIRECTORY / "model.yaml").read_text())
risk = (
    f"  risk: {{predict: '{model.document['query_id']}'}}\ncohort: NOT died AND NOT recent_stay\n"
)
tables = [
    list_estimates("attrition " + table_1.attrition.step, table_1.attrition["count"]),
    list_column("share " + table_1.frame.measure, table_1.frame, "rate"),
    list_column("model " + model.frame.term, model.frame, "coefficient"),
]

# Calibration by deciles of the risk. Pairs within a decile count as ties in the c statistic.
probabilities = [index / RISK_GROUP_COUNT for index in range(1, RISK_GROUP_COUNT)]
deciles = run_query(
    f"{risk}budget_share: 0.03\nmeasure: {{type: quantiles, value: risk,"
    f" bins: {[index / 50 for index in range(51)]}, probabilities: {probabilities}}}"
).frame["quantile"]
edges = ", ".join(f"{edge:.3f}" for edge in [0, *deciles.round(3).drop_duplicates(), 1])
groups = compare_rates(f"{{value: risk, bins: [{edges}]}}", 0.15)
non_events = groups["count"] - groups.events
concordant = (groups.events * (non_events.cumsum() - non_events / 2)).sum()
tables += [
    list_column("observed at risk " + groups.label, groups, "rate"),
    list_estimates("expected at risk " + groups.label, groups.expected),
    list_estimates(["c statistic"], concordant / groups.events.sum() / non_events.sum()),
]

# The random intercept: each hospital's log odds ratio, shrunk by DerSimonian and Laird's variance.
hospitals = compare_rates("hospital", 0.1)
effects = compute_logit(hospitals.rate) - compute_logit(hospitals.expected)
errors = (compute_logit(hospitals.upper_95) - compute_logit(hospitals.lower_95)) / 3.92
weights = errors**-2
excess = (weights * (effects - np.average(effects, weights=weights)) ** 2).sum() - (
    len(effects) - 1
)
variance = max(0, excess / (weights.sum() - (weights**2).sum() / weights.sum()))
mean_effect = np.average(effects, weights=1 / (variance + errors**2))
shrinkage = variance / (variance + errors**2)
log_odds = compute_logit(hospitals.expected) + mean_effect + shrinkage * (effects - mean_effect)
margins = 1.96 * errors * np.sqrt(shrinkage)
ratios = [1 / (1 + np.exp(-log_odds - x)) / hospitals.expected for x in [0, -margins, margins]]
overall_rate = hospitals.events.sum() / hospitals["count"].sum()
tables += [
    list_column("crude " + hospitals.label, hospitals, "rate"),
    list_estimates("expected " + hospitals.label, hospitals.expected),
    list_estimates(
        "log odds ratio " + hospitals.label,
        effects,
        effects - 1.96 * errors,
        effects + 1.96 * errors,
    ),
    list_estimates("predicted / expected " + hospitals.label, *ratios),
    list_estimates("standardized " + hospitals.label, *(overall_rate * x for x in ratios)),
]
print(pd.concat(tables).to_json(orient="records"))
