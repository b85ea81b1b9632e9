group_by: {target: target}
measure:
  type: survival
  time: COALESCE(outcome_date, observation_end) - entry_date
  event: outcome_date IS NOT NULL
  bins: [0, 365, 730]
  weight: {inverse_probability: score, treatment: target, max: 5}
budget_share: 0.08
