# `--trunk-memory 0` was refused

- **Found by:** A tester of the operator's tools, which was a model.
- **How it showed:** The agent exited with 2, though the manual gives that very flag.
- **Cause:** Every size needed a unit.
- **Mended:** Zero needs none.
- **Test:** `only_a_size_of_zero_needs_no_unit`.
