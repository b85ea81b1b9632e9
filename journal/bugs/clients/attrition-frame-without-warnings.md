# The attrition frame had no warnings

**Found by** comparing each client's tables with the JSON.

**Symptom.** In Python and R, an exported attrition table did not say that its epoch was incomplete, why a count was null, or that it described dummy data.

**Cause.** Both clients built it from three fields of each step.

**Fix.** The format `rows` has `attrition_table`, whose rows are built like those of cells.

**Test.** `ResultTableTest.repeatsTheResultsWarningsInTheAttritionTable`, `ResearcherClientsTest.packagesRunAStudyOnDummyData`.

**Cost.** The frame has one more column.
