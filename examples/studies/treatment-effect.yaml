# New users of a drug against patients who start without it, from the diagnosis of rectal cancer.
# Later stages are treated more often and die sooner. The generator's true hazard ratio is 0.7.
title: Mortality of new users of L01FG01
index:
  select: first
  where: record_type = 'registry' AND has_code(principal_diagnosis, 'C20')
variables:
  entry: {aggregate: index, value: start_date}
  age: {aggregate: index, value: age}
  treated: {aggregate: index, value: "has_code(medications, 'L01FG01')"}
  regional: {aggregate: index, value: "has_code(diagnoses, 'C77')"}
  distant: {aggregate: index, value: "has_code(diagnoses, 'C78')"}
  death: {aggregate: min, value: start_date, where: record_type = 'death'}
measure:
  type: cox_regression
  time: COALESCE(death, '2025-12-31') - entry
  event: death IS NOT NULL
  bins: [0, 365, 1095]
  covariates:
    treated: treated
    regional: regional
    distant: distant
    age: {value: age, min: 40, max: 90}
epsilon: 1.0
