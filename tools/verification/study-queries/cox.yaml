title: Cox fit
index:
  select: first
  where: record_type = 'inpatient' AND has_code(principal_diagnosis, 'I50') AND start_date BETWEEN '2023-07-01' AND '2023-09-15'
variables:
  entry: {aggregate: index, value: end_date}
  age: {aggregate: index, value: age}
  male: {aggregate: index, value: "COALESCE(sex = 'male', FALSE)"}
  stay_days: {aggregate: index, value: end_date - start_date}
  furosemide: {aggregate: index, value: "has_code(medications, 'C03CA01')"}
  beta_blocker: {aggregate: index, value: "has_code(medications, 'C07')"}
  ace_inhibitor: {aggregate: index, value: "has_code(medications, 'C09')"}
  echocardiogram: {aggregate: index, value: "has_code(procedures, '93306')"}
  respiratory: {aggregate: exists, where: "has_code(diagnoses, 'J00-J99')", window: {anchor: start_date, from: -180, to: 0}}
  diabetes: {aggregate: exists, where: "has_code(diagnoses, 'E10-E14')", window: {anchor: start_date, from: -180, to: 0}}
  earlier_visit: {aggregate: exists, window: {anchor: start_date, from: -180, to: -1}}
  readmitted: {aggregate: exists, where: record_type = 'inpatient', window: {anchor: end_date, from: 1, to: 30}}
  death: {aggregate: min, value: start_date, where: record_type = 'death'}
measure:
  type: cox_regression
  time: COALESCE(death, '2025-12-31') - entry
  event: death IS NOT NULL
  bins: [0, 60, 180, 365, 730]
  covariates:
    age: {value: age, min: 45, max: 90}
    stay_days: {value: stay_days, min: 0, max: 10}
    male: male
    furosemide: furosemide
    beta_blocker: beta_blocker
    ace_inhibitor: ace_inhibitor
    echocardiogram: echocardiogram
    respiratory: respiratory
    diabetes: diabetes
    earlier_visit: earlier_visit
epsilon: 1.0
