# Files of histories are misread

- **Found by:** A tester of histories, a model.
- **How it showed:** A sound history of Jepsen's independent registers was `nonlinearizable`. A misspelled `recovers_within` was ignored. A byte order mark, a ratio or an object's address made a file unreadable.
- **Cause:** `[KEY, VALUE]` counted as one value, and the parser knew only plain numbers.
- **Fix:** The first two are `incomplete` with their causes, and the others are read.
- **Test:** `a_file_as_people_have_it_is_read_rightly_or_refused_with_its_cause`.
