# A second signal that was ignored failed a right shutdown

**Found by** the tester of the newest changes to verdicts, a model.

**How it showed.** A server took `TERM`, ignored further ones while it cleaned up, and exited with 143. With a second `TERM` fault in between, the episode failed. 82a61bc passed it.

**Cause.** The mend of [own-death-after-signal-is-excused](own-death-after-signal-is-excused.md) replaced the first hit with the second, and then dropped that one since it was ignored.

**Fix.** An ignored signal puts the earlier hit back.

**Test.** `signal_faults::a_second_signal_that_is_ignored_leaves_a_shutdown_excused`.

**Cost.** None.
