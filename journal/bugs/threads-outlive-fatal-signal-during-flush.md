# Threads ran on after a fatal signal during a flush

**Found by** a model that tested what guests store and compute. A server went on answering for the whole flush after `SIGTERM`.

**Cause.** The signal was queued for the oldest thread, whose wait no signal ends.

**Fix.** A signal that kills with no core ends the process as it is sent, unless it is blocked, awaited or traced, or the process is
stopped.

**Test.** `a_fatal_signal_ends_every_thread_though_the_first_waits_for_the_disk`.

**Cost.** None that is known. Speed was not measured.
