"""Monthly opioid prescribing, and its change at a policy's date, after Schaffer et al. (2024).

Usage: python monthly_series.py PROJECT [SHARE]. It spends that share of the budget, and prints JSON.
"""

from pathlib import Path

import numpy as np
import pandas as pd
from study import submit_query

COHORT = (Path(__file__).parent / "monthly_series" / "cohort.yaml").read_text()
POLICY_DATE = "2024-07-01"
ADULTS = "observed AND age >= 18"
COHORTS = {
    "prevalent": ADULTS,
    "new": "observed_for_a_year AND age >= 18 AND NOT prescribed_before",
}
STRATA = "{age: {value: age, bins: [18, 45, 65, 91]}, male: \"COALESCE(sex = 'male', FALSE)\"}"
# The European Standard Population of 2013 from age 18, for each sex.
WEIGHTS = "[34.7, 34.7, 26.5, 26.5, 19.5, 19.5]"


def fetch_rates(cohort: str, share: float, standardize: str = "", groups: str = "") -> pd.DataFrame:
    query = f"{COHORT}cohort: {COHORTS[cohort]}\nbudget_share: {share}\n{groups}\n"
    query += f"measure: {{type: rate, event: prescribed{standardize}}}"
    return submit_query(query).frame


def list_estimates(names: "pd.Series[str]", rates: pd.DataFrame) -> pd.DataFrame:
    return pd.DataFrame(
        {"name": names, "estimate": rates.rate, "lower": rates.lower_95, "upper": rates.upper_95}
    )


def fit_segments(name: str, rates: pd.DataFrame) -> pd.DataFrame:
    """Regress the log rate on the month, with a change of level and slope at POLICY_DATE."""
    after = (rates.period >= POLICY_DATE).to_numpy(dtype=float)
    month = np.arange(len(rates)) - after.argmax()
    known = rates.rate.notna().to_numpy()
    design = np.column_stack([np.ones(len(rates)), month, after, month * after])[known]
    fit, squares, _, _ = np.linalg.lstsq(design, np.log(rates.rate[known].astype(float)))
    variances = squares / (len(design) - 4) * np.diag(np.linalg.inv(design.T @ design))
    margins = 1.96 * np.sqrt(variances)
    terms = [f"{name} {term}" for term in ["intercept", "slope", "level change", "slope change"]]
    return pd.DataFrame(
        {"name": terms, "estimate": fit, "lower": fit - margins, "upper": fit + margins}
    )


tables = []
for cohort in COHORTS:
    series = fetch_rates(cohort, 0.05)
    tables += [list_estimates(f"{cohort} " + series.period, series), fit_segments(cohort, series)]
    cells = fetch_rates(cohort, 0.15, groups=f"group_by: {STRATA}").dropna(subset="age")
    sexes = cells.male.map({False: "female", True: "male"})
    tables.append(
        list_estimates(f"{cohort} " + cells.period + " " + cells.age + " " + sexes, cells)
    )
series = fetch_rates("new", 0.1, standardize=f", standardize: {{by: {STRATA}, weights: {WEIGHTS}}}")
tables.append(list_estimates("standardized " + series.period, series))
print(pd.concat(tables).to_json(orient="records"))
