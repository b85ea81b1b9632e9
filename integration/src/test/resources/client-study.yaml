# A study whose result has every kind of field that a client shows.
episodes: {stay: {where: record_type = 'inpatient', max_gap: 1}}
index: {select: first}
variables:
  age: {aggregate: index, value: age}
  male: {aggregate: index, value: sex = 'male'}
  admitted: {aggregate: exists, from: stay, where: start_date >= index.start_date}
  visits: {aggregate: count}
attrition: {adult: age >= 18}
measures:
  admission:
    type: rate
    event: admitted
    standardize: {by: {male: male}, weights: [1, 1]}
  hazard:
    type: cox_regression
    time: age
    event: admitted
    bins: [0, 50, 90]
    covariates: {male: male, visits: {value: 'GREATEST(LEAST(visits, 4), 1)', min: 1, max: 4}}
  odds:
    type: logistic_regression
    outcome: admitted
    covariates: {age: {value: age, min: 18, max: 90}}
  rates:
    type: poisson_regression
    time: age
    event: admitted
    max: 90
    covariates: {male: male}
epsilon: 8
