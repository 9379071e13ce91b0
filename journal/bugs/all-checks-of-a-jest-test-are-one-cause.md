# All checks of a Jest test were one cause

**Found by** a model that tested searches and findings. 9b1f49ad had it too.

**How it showed.** Under Jest and Node.js's TAP, a failure had only its matcher's stock words, so another check of the same test was not new. `pytest --tb=native` gave neither message nor place.

**Cause.** Those reports were read only as far as their first line.

**Fix.** The first frame outside `node_modules` gives the place. A native traceback is read as any other of Python's.

**Test.** `jest_names_each_test_that_failed`, `junit_and_tap_name_each_test_that_failed` and `pytests_native_traceback_has_its_message_and_its_place`.

**Cost.** Such a failure is new once.

**That fix merged TAP's `'timeout'` and `'corrupt'`,** as a model that tested it found: quoted words count as values once there is a place. They now stay, as `the_quotes_of_tap_hide_no_word` shows.

**What is left.** Two such checks of one file are told apart when both fail in one batch. From one build to the next, one can pass for [a line that has moved](other-assert-of-an-edited-driver-is-not-new.md).
