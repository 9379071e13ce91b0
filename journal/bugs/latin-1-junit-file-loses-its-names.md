# A JUnit file in ISO-8859-1 lost names with accents

- **Found by:** A tester of `retry`, `shrink`, `why` and `failures`, which was a model.
- **How it showed:** They were empty.
- **Cause:** An attribute that was not UTF-8 was dropped.
- **Fix:** Such bytes are read as ISO-8859-1. [The design](../sets-of-failures.md) has what was rejected.
- **Test:** `cases::tests::a_file_of_any_name_keeps_its_accents_and_packages`.
