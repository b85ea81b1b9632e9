# The scripts append one of the other files.
index:
  select: first
  where: record_type = 'registry' AND has_code(diagnoses, 'C18-C20') AND age >= 15 AND start_date <= '2025-12-31'
variables:
  diagnosis_date: {aggregate: index, value: start_date}
  elderly: {aggregate: index, value: "COALESCE(age >= 65, FALSE)"}
  stage:
    aggregate: index
    value: CASE WHEN has_code(diagnoses, 'C78') THEN 'distant' WHEN has_code(diagnoses, 'C77') THEN 'regional' ELSE 'local' END
  death_date:
    aggregate: min
    value: start_date
    where: record_type = 'death' AND start_date <= '2025-12-31'
    window: {anchor: start_date, from: 0}
  cancer_death: {aggregate: exists, where: "record_type = 'death' AND start_date = death_date AND has_code(diagnoses, 'C18-C20')"}
  surgery_date:
    aggregate: min
    value: start_date
    where: has_exact_code(procedures, '44140')
    window: {anchor: start_date, from: 0}
