# Mean change in HbA1c 60 to 365 days after a first measurement in diabetes care, measured at
# any site, by whether the first record lists metformin.
index:
  select: first
  where: hba1c IS NOT NULL AND has_code(diagnoses, 'E10-E14')
variables:
  baseline: {aggregate: index, value: hba1c}
  metformin: {aggregate: index, value: "has_code(medications, 'A10BA02')"}
  follow_up:
    aggregate: last
    value: hba1c
    window: {anchor: start_date, from: 60, to: 365}
# Excludes changes of over 3 points. Without this line, they would be clamped to min and max.
cohort: follow_up - baseline BETWEEN -3 AND 3
group_by:
  metformin: metformin
measure: {type: mean, value: follow_up - baseline, min: -3, max: 3}
epsilon: 1.0
