# Python and R did not read a query file in UTF-16

**Found by** the independent test of the clients.

**Symptom.** For a file that PowerShell wrote, and that the command line reads, Python raised `UnicodeDecodeError` and R got `invalid_request`. Nothing was debited.

**Cause.** Both read UTF-8 only.

**Fix.** Both follow a byte-order mark, and raise their package's error, which asks for UTF-8, for any other character set.

**Test.** `test_reads_a_query_file_in_the_charsets_of_the_command_line` and `clients/r/tests/client.R`, which `ResearcherClientsTest` runs.

**Cost.** R no longer decompresses a query file in gzip, unless it is passed as `gzfile(...)`.
