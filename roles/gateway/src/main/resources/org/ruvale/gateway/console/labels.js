// Names of groups and units, derived from a query's canonical form.

const COLUMN_UNITS = new Map([
  ["age", "years"],
  ["bmi", "kg/m²"],
  ["hba1c", "%"],
  ["systolic_bp", "mmHg"],
]);
const UNIT_PRESERVING_WORDS = ["COALESCE", "DATE", "GREATEST", "LEAST", "NULL"];

export function getCountUnit(query) {
  return query.index?.select === "all" ? "index records" : "persons";
}

/** Returns the group columns of a table. The keys of a parsed `group_by` may have another order. */
export function listGroupColumns(columns = []) {
  return columns.slice(0, columns.indexOf("suppressed"));
}

/** Returns a function that labels a row of a table of `columns` with its group, or with "" if it has none. */
export function createGroupLabeler(columns) {
  const isSelfDescriptive = (value) => typeof value === "string" && /^\p{L}/u.test(value);
  return (row) =>
    listGroupColumns(columns)
      .map((name) => (isSelfDescriptive(row[name]) ? row[name] : `${name}: ${row[name]}`))
      .join(" · ");
}

/** Returns " (unit)" if the unit of the person-level `expression` is known, else "". */
export function formatUnit(expression, query, dictionary) {
  const getColumnUnit = (name) =>
    dictionary.some((column) => column.name === name && column.kind === "date")
      ? "days"
      : COLUMN_UNITS.get(name);
  const getVariableUnit = (name) => {
    const variable = query.variables?.[name];
    if (variable?.aggregate === "min_span") {
      return "days";
    }
    return variable?.value && variable.aggregate !== "count"
      ? inferUnit(variable.value, getColumnUnit)
      : undefined;
  };
  const unit = inferUnit(expression, getVariableUnit);
  return unit ? ` (${unit})` : "";
}

/** Sums, differences and selections of operands that all have one unit have that unit. */
function inferUnit(expression, getOperandUnit) {
  const text = expression.replace(/'[^']*'/g, "");
  const words = text.match(/\b[a-z_]\w*/gi) ?? [];
  const units = new Set(
    words.filter((word) => !UNIT_PRESERVING_WORDS.includes(word.toUpperCase())).map(getOperandUnit),
  );
  return units.size === 1 && !/[*<=>]/.test(text) ? [...units][0] : undefined;
}
