# A second server's own death was excused by the first one's signal

**Found by** a model that tested recent changes to verdicts. A script started its server again after a `signal` fault. That one aborted within 1 s with the
same code, and the episode passed.

**Cause.** Only some deaths took the first server's end off the list of codes that may be passed on.

**Fix.** So does any death by that signal of a program that began after that end, by `fork` or `exec`. A process that ignores the signal has no
excuse either.

**Test.** `a_program_that_never_got_the_signal_dies_by_itself`.

**Cost.** A wrapper that starts a helper after the server's end, and kills it with the same signal, loses its excuse. A command that *handles* the signal
and exits with its code within 90 s still looks like a slow shutdown: `reproducers/open/own-exit-soon-after-a-signal-is-excused.sh`.
