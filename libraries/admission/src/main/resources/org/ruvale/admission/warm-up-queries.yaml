# Queries on the default dictionary that together reach the circuits' hot loops. See WarmUpQueries.
index: {select: first, where: "has_code(diagnoses, 'I50')"}
variables:
  age: {aggregate: index, value: age}
  sex: {aggregate: index, value: sex}
  earlier: {aggregate: exists, where: "has_code(diagnoses, 'E11')", window: {anchor: start_date, from: -365, to: -1}}
  later: {aggregate: exists, where: record_type = 'inpatient', window: {anchor: end_date, from: 1, to: 30}}
cohort: NOT earlier
group_by: {age: {value: age, bins: [0, 18, 45, 65, 91]}, sex: sex}
measure: {type: rate, event: later}
epsilon: 1.0
---
variables:
  diagnosed: {aggregate: exists, where: "has_code(diagnoses, 'I50')"}
  treated: {aggregate: exists, where: "has_code(medications, 'C03')"}
cohort: diagnosed AND NOT treated
measure: {type: count}
epsilon: 1.0
---
index: {select: last, where: "has_code(diagnoses, 'I50')"}
variables:
  site: {aggregate: index, value: site}
  total: {aggregate: sum, value: cost, window: {anchor: start_date, from: 0, to: 90}}
group_by: {site: site}
measure: {type: mean, value: total, min: 0, max: 100000}
epsilon: 1.0
---
index: {select: first, where: "has_code(diagnoses, 'I50')"}
variables:
  site: {aggregate: index, value: site}
  sex: {aggregate: index, value: sex}
  age: {aggregate: index, value: age}
  cost: {aggregate: index, value: cost}
group_by: {site: site, sex: sex, age: {value: age, bins: [0, 18, 30, 45, 55, 65, 75, 91]}}
measure: {type: mean, value: cost, min: 0, max: 100000}
epsilon: 1.0
---
index: {select: first, where: "has_code(diagnoses, 'I50')"}
variables:
  cost: {aggregate: index, value: cost}
  age: {aggregate: index, value: age}
  stays: {aggregate: count, where: record_type = 'inpatient', window: {anchor: start_date, from: -365, to: -1}}
  diabetes: {aggregate: exists, where: "has_code(diagnoses, 'E11')", window: {anchor: start_date, from: -180, to: -1}}
measure:
  type: linear_regression
  outcome: {value: cost, min: 0, max: 50000}
  covariates: {age: {value: age, min: 0, max: 90}, stays: {value: stays, min: 0, max: 7}, diabetes: diabetes}
epsilon: 1.0
