# Signals made work that polls a flag free

- **Found by:** The tester of the core, which was a model.
- **How it showed:** With two CPUs and a timer of 250 µs, 95 ms of work read as 11 ms.
- **Cause:** A loop that counts may be a spin, so its charge is spare. A signal dropped that charge, though no store had shown that the loop was
  waiting.
- **Fix:** Such a loop keeps its charge when a signal comes, and pays it after the handler.
- **Test:** `paying_afterwards::signals_let_off_no_work_that_polls`.
- **Cost:** A true spin that counts can be up to 4 ms late after a signal.
