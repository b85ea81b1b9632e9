# The number of persons with an inpatient stay for heart failure, by sex.
index:                      # one record for each person
  select: first
  where: record_type = 'inpatient' AND has_code(principal_diagnosis, 'I50')
variables:                  # values of each person
  sex: {aggregate: index, value: sex}
group_by:
  sex: sex
measure: {type: count}
epsilon: 0.2                # the privacy cost; a larger epsilon gives less noise
