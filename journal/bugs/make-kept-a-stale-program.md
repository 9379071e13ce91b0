# `make` ran a program that was built before the last edit

- **Found by:** A tester, who compared runs of `lockstep test` with runs outside.
- **How it showed:** `lockstep test -- make e2e` passed after an edit that fails outside.
- **Cause:** Every copy had one fixed time, so that an edit keeps a Kubernetes boot. To `make`, all that was sent was up to date.
- **Fix:** Without Kubernetes the copies keep their times. With it they are a year earlier, and one empty file has the time of the newest certificate. Numbering the files by age would not order two `inputs`. An install's steps keep the fixed time, since a fresh checkout must find their stages.
- **Test:** `make_sees_that_a_source_is_newer_than_what_was_built_from_it` and `dating_back_keeps_the_order_of_times_and_marks_the_newest_certificate`.
