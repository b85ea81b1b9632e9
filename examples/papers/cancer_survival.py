"""Colorectal cancer survival by stage, after Araghi et al. (2021).

Usage: python cancer_survival.py PROJECT [SHARE]. It spends that share of the budget, and prints JSON.
"""

from pathlib import Path

import numpy as np
import pandas as pd
from study import submit_query

QUERY_DIRECTORY = Path(__file__).parent / "cancer_survival"
# The International Cancer Survival Standard 1, below and from age 65.
AGE_WEIGHTS = np.array([0.42, 0.58])


def run_part(name: str) -> pd.DataFrame:
    query = "".join((QUERY_DIRECTORY / f"{file}.yaml").read_text() for file in ["cohort", name])
    return submit_query(query).frame


def list_column(
    names: "pd.Series[str]", frame: pd.DataFrame, column: str, prefix: str = ""
) -> pd.DataFrame:
    lower, upper = frame[f"{prefix}lower_95"], frame[f"{prefix}upper_95"]
    return pd.DataFrame({"name": names, "estimate": frame[column], "lower": lower, "upper": upper})


def name_ages(frame: pd.DataFrame) -> "pd.Series[str]":
    return frame.elderly.map({False: "under 65", True: "from 65"})


def name_days(frame: pd.DataFrame) -> "pd.Series[str]":
    return frame.to.astype(int).astype(str)


counts, stages, ages, net, models = map(run_part, ["counts", "stages", "ages", "net", "models"])
# Cause-specific survival estimates net survival if the causes of death are reliable.
standardized = AGE_WEIGHTS @ net.survival
margin = np.linalg.norm(AGE_WEIGHTS * (net.upper_95 - net.lower_95)) / 2
tables = [
    pd.DataFrame(
        {"name": "persons " + counts.stage + " " + name_ages(counts), "estimate": counts["count"]}
    ),
    list_column("survival " + stages.stage + " " + name_days(stages), stages, "survival"),
    list_column("survival " + ages.stage + " " + name_ages(ages), ages, "survival"),
    pd.DataFrame(
        {
            "name": ["net survival"],
            "estimate": standardized,
            "lower": standardized - margin,
            "upper": standardized + margin,
        }
    ),
    list_column(models.measure + " " + models.term, models, "coefficient"),
]
for cause in ["cancer_death", "other_death"]:
    curve = run_part(cause)
    tables.append(
        list_column(
            f"{cause} " + name_days(curve), curve, "cumulative_incidence", "cumulative_incidence_"
        )
    )
print(pd.concat(tables).to_json(orient="records"))
