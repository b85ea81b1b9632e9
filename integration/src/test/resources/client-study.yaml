# A study whose result has every kind of field that a client shows.
index: {select: first}
variables:
  age: {aggregate: index, value: age}
  male: {aggregate: index, value: sex = 'male'}
  admitted: {aggregate: exists, where: record_type = 'inpatient'}
attrition: {adult: age >= 18}
measures:
  admission:
    type: rate
    event: admitted
    standardize: {by: {male: male}, weights: [1, 1]}
  hazard: {type: cox_regression, time: age, event: admitted, bins: [0, 50, 90], covariates: {male: male}}
epsilon: 1
