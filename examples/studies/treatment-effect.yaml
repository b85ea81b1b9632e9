# A new-user, active-comparator study of two drugs in rectal cancer. Later stages get L01FG01 more
# often and die sooner, so the crude hazard ratio is above 1. The generator's true one is 0.7.
title: Mortality of new users of L01FG01 against new users of L01FE01
code_lists:
  either_drug: [L01FG01, L01FE01]
index:                          # follow-up starts at the first use of either drug
  select: first
  where: has_code(medications, either_drug) AND start_date <= '2025-12-31'
variables:
  entry: {aggregate: index, value: start_date}
  age: {aggregate: index, value: age}
  treatment: {aggregate: index, value: "has_code(medications, 'L01FG01')"}
  comparator: {aggregate: index, value: "has_code(medications, 'L01FE01')"}
  rectal_cancer: {aggregate: exists, where: "has_code(diagnoses, 'C20')", window: {anchor: start_date, from: -180, to: 0}}
  regional: {aggregate: exists, where: "has_code(diagnoses, 'C77')", window: {anchor: start_date, from: -180, to: 0}}
  distant: {aggregate: exists, where: "has_code(diagnoses, 'C78')", window: {anchor: start_date, from: -180, to: 0}}
  death: {aggregate: min, value: start_date, where: record_type = 'death' AND start_date <= '2025-12-31'}
# The records start on 2023-01-01, so a first use from July on follows six months without either drug.
cohort: rectal_cancer AND entry >= '2023-07-01' AND treatment <> comparator
measure:
  type: cox_regression
  time: COALESCE(death, '2025-12-31') - entry
  event: death IS NOT NULL
  bins: [0, 365, 915]
  covariates:
    treatment: treatment
    regional: regional
    distant: distant
    elderly: age >= 70
epsilon: 1.0
