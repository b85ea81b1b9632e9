// A history entry's query as text with the same identity. `JSON.parse` alone would change it: it
// turns the bin edge 10.0 into 10, and moves a group whose name has only digits to the front.

const STRING_OR_NUMBER = /"(?:[^"\\]|\\.)*"|-?\d[\d.eE+-]*/g;

/** Returns the canonical query of each entry of the history page `json`, for `formatQuery`. */
export function listExactQueries(json) {
  return parseTagged(json).$queries.map((entry) => entry.$query);
}

/** Formats an element of `listExactQueries` as indented JSON, with the additional `fields`. */
export function formatQuery(exactQuery, fields) {
  const tagged = { ...parseTagged(JSON.stringify(fields)), ...exactQuery };
  return JSON.stringify(tagged, null, 2).replace(STRING_OR_NUMBER, (token) =>
    token[1] === "$" ? `"${token.slice(2)}` : token.slice(1, -1),
  );
}

/** Prefixes each key and string with `$`, and keeps each number's spelling as a string. */
function parseTagged(json) {
  return JSON.parse(
    json.replace(STRING_OR_NUMBER, (token) =>
      token[0] === '"' ? `"$${token.slice(1)}` : `"${token}"`,
    ),
  );
}
