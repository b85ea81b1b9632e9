# A column setting selected the wrong column

**Found by.** The independent test of the clients.

**Symptom.** `--ignore-column 'BMI %'` dropped `BMI` too. `--column Status=deleted` lost to the configured
`ignored_columns`, and withdrawals were lost.

**Cause.** Names were compared only without case and punctuation, but options and configuration were merged by exact
text.

**Fix.** A setting selects the most similar names of the header, and symbols such as `%` are significant in it. An
option removes the configured entries with a similar name. A first fix made the symbols significant in the header too; an
independent review showed that `Cost $` was then stored although `cost` was ignored.

**Test.** `FormatSettingsTest`; `SiteTest.columnParameterOverridesAConfiguredNameInAnotherCase`.

**Cost.** A setting with such a symbol no longer matches a name without one.
