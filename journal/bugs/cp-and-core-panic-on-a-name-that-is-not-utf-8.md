# `cp` and `core` panicked on a name that is not UTF-8

- **Found by:** The tester of the clients, a model.
- **How it showed:** They did their work, and exited with 101.
- **Cause:** `json!` unwraps, and such a path has no JSON. `up` put its `--data` there too.
- **Fix:** They print the name with those bytes replaced.
- **Test:** `test_a_name_need_not_be_utf_8`.
- **Cost:** None.
