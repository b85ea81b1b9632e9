group_by: {target: target}
measure:
  type: quantiles
  value: score
  bins: [0, 0.25, 0.3, 0.35, 0.4, 0.45, 0.5, 0.55, 0.6, 0.65, 0.7, 0.75, 0.8, 0.85, 0.9, 1]
  probabilities: [0.25, 0.5, 0.75]
budget_share: 0.01
