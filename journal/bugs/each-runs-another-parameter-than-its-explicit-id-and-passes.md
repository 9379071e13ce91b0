# `--each` ran another parameter than its explicit id, and passed

- **Found by:** A tester, which was a model.
- **How it showed:** With shuffled parameters such as `Decimal`s and explicit ids, a fork ran another parameter than its
  name, and a failing one might never run. No release had this.
- **Cause:** Finding a parameter by its value ranked values that look alike by their positions.
- **Fix:** They are ranked by their names. See [the design](../tests-by-their-runners.md).
- **Test:** `runners::a_parameter_with_an_explicit_id_is_the_one_that_runs_though_others_look_alike`.
