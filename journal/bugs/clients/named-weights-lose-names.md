# Named weights went to other strata

**Found by** the independent test of the clients.

**Symptom.** In R, `weights = c(male = 10, female = 1, other = 1)` gave the weight 10 to `female`. A pandas Series did the same.

**Cause.** Both become a JSON array, and the gateway assigns weights by position.

**Fix.** Both clients refuse weights that have labels. They cannot sort them, since only the gateway knows the strata.

**Tests.** The packages' tests, which `ResearcherClientsTest` runs.

**Cost.** A program that passes named weights in the right order must remove the names.
