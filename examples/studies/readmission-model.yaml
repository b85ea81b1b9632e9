title: Heart failure readmission, adjusted odds ratios
episodes:
  stay: {where: record_type = 'inpatient', max_gap: 1}
index:
  select: first
  from: stay
  where: has_code(diagnoses, 'I50') AND start_date < '2025-11-01'
variables:
  age: {aggregate: index, value: age}
  male: {aggregate: index, value: "COALESCE(sex = 'male', FALSE)"}
  stay_days: {aggregate: index, value: end_date - start_date}
  diabetes:
    aggregate: exists
    where: has_code(diagnoses, 'E10-E14')
    window: {anchor: start_date, from: -365, to: 0}
  died: {aggregate: exists, where: record_type = 'death', window: {anchor: end_date, to: 0}}
  readmitted: {aggregate: exists, from: stay, window: {anchor: end_date, from: 1, to: 30}}
cohort: age >= 65 AND NOT died
measure:
  type: logistic_regression
  outcome: readmitted
  covariates:
    age: {value: age, min: 65, max: 90}
    stay_days: {value: stay_days, min: 0, max: 14}
    male: male
    diabetes: diabetes
epsilon: 1.0
