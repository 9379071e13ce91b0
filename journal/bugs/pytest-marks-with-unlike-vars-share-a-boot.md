# pytest marks whose variables were `1`, `1.0` and `True` shared a boot

- **Found by:** The tester of clients, which was a model.
- **How it showed:** A test ran with another test's value.
- **Cause:** Marks were compared by Python's `==`, and the episode gets each value's text.
- **Fix:** They are compared by the flags that they give.
- **Test:** `test_marks_share_a_boot_only_if_their_variables_are_spelled_alike`.
- **Cost:** None.
