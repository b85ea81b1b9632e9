# Incidence of myocardial infarction or stroke in the two years after a first diabetes record,
# among adults without an earlier event. Follow-up ends at the event, at death or on 2025-12-31.
code_lists:
  diabetes: [E10-E14]
  infarction_or_stroke: [I21, I61, I63]
index:
  select: first
  where: has_code(diagnoses, diabetes) AND start_date <= '2025-12-31'
variables:
  entry_date: {aggregate: index, value: start_date}
  age: {aggregate: index, value: age}
  sex: {aggregate: index, value: sex}
  earlier_event:
    aggregate: exists
    where: has_code(diagnoses, infarction_or_stroke)
    window: {anchor: start_date, to: 0}
  event_date:
    aggregate: first
    value: start_date
    where: has_code(diagnoses, infarction_or_stroke) AND start_date <= '2025-12-31'
    window: {anchor: start_date, from: 1}
  death_date: {aggregate: first, value: start_date, where: "record_type = 'death'"}
cohort: age >= 18 AND NOT earlier_event
group_by:
  sex: sex
measure:
  type: incidence
  time: LEAST(event_date, death_date, '2025-12-31') - entry_date
  event: event_date IS NOT NULL
  max: 730
epsilon: 1.0
