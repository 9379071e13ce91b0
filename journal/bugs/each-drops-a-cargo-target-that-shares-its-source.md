# `--each` dropped a Cargo target that shares its source

- **Found by:** A tester, which was a model.
- **How it showed:** Of two `[[test]]` targets with one `path`, only one ran, so `cargo test` failed and Lockstep
  passed.
- **Cause:** A program was named by its source, and the listing merged equal names.
- **Fix:** Programs of one source get what tells them apart in their names. Two different tests of one name fail the
  listing. See [the design](../tests-by-their-runners.md).
- **Test:** `runners::cargo_targets_with_one_source_each_have_their_tests`.
