"""ACE inhibitors against calcium channel blockers in new users, after Schuemie et al. (2020).

Usage: python new_user_cohort.py PROJECT [SHARE]. It spends that share of the budget, and prints JSON.
"""

from pathlib import Path

import numpy as np
import pandas as pd
import ruvale
from study import submit_query

QUERY_DIRECTORY = Path(__file__).parent / "new_user_cohort"
COHORT = "cohort: entry_date >= '2023-01-01' AND observation_end IS NOT NULL AND age >= 40\n"


def run_part(name: str, additions: str = "") -> ruvale.Result:
    cohort, part = [(QUERY_DIRECTORY / f"{file}.yaml").read_text() for file in ["cohort", name]]
    return submit_query(cohort + additions + part)


def list_column(names: "pd.Series[str]", frame: pd.DataFrame, column: str) -> pd.DataFrame:
    return pd.DataFrame(
        {"name": names, "estimate": frame[column], "lower": frame.lower_95, "upper": frame.upper_95}
    )


def name_arms(frame: pd.DataFrame) -> "pd.Series[str]":
    return frame.target.map({False: "comparator", True: "target"})


model = run_part("propensity")
scored = f"  score: {{predict: '{model.document['query_id']}'}}\n{COHORT}"
tables = [
    pd.DataFrame(
        {"name": "attrition " + model.attrition.step, "estimate": model.attrition["count"]}
    ),
    list_column("propensity " + model.frame.term, model.frame, "coefficient"),
]

# Both standardized differences have the pooled standard deviation before weighting.
balance = run_part("balance", scored).measures
for covariate, column in {"age": "mean", "diabetes": "rate", "kidney": "rate"}.items():
    before = balance[f"{covariate}_before"]
    variances = (
        before.standard_deviation**2 if column == "mean" else before.rate * (1 - before.rate)
    )
    for stage in ["before", "after"]:
        arms = balance[f"{covariate}_{stage}"]
        difference = (arms[column][1] - arms[column][0]) / np.sqrt(variances.mean())
        tables += [
            list_column(f"{covariate} {stage} " + name_arms(arms), arms, column),
            pd.DataFrame({"name": [f"{covariate} {stage} difference"], "estimate": [difference]}),
        ]

scores = run_part("scores", scored).frame
curves = run_part("curves", scored).frame
effects = run_part("effects", scored).frame
controls = run_part("controls", scored).frame.dropna(subset="coefficient")

# The empirical null distribution of the log hazard ratio, by the method of moments.
bias = controls.coefficient.mean()
bias_variance = max(0, controls.coefficient.var() - (controls.standard_error**2).mean())
primary = effects[effects.measure == "weighted"]
margin = 1.96 * np.sqrt(
    primary.standard_error**2 + bias_variance + controls.coefficient.var() / len(controls)
)
calibrated = primary.coefficient - bias

tables += [
    list_column(
        "score " + name_arms(scores) + " " + scores.probability.astype(str), scores, "quantile"
    ),
    list_column(
        "survival " + name_arms(curves) + " " + curves.to.astype(int).astype(str),
        curves,
        "survival",
    ),
    list_column("effect " + effects.measure, effects, "coefficient"),
    list_column("control " + controls.measure, controls, "coefficient"),
    pd.DataFrame(
        {
            "name": "effect calibrated",
            "estimate": calibrated,
            "lower": calibrated - margin,
            "upper": calibrated + margin,
        }
    ),
]
print(pd.concat(tables).to_json(orient="records"))
