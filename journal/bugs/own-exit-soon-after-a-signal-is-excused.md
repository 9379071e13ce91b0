# A command's own exit soon after a signal is excused

This is what is left of [own-death-after-signal-is-excused](own-death-after-signal-is-excused.md), which has who found it, the cause and the attempts.
It is [mended](#the-fix-for-signals-that-ask-for-no-end) but for `TERM`, `INT` and `QUIT`.

**Why it stays.** No rule on what a guest does can end it. Two programs handle `HUP` by setting a flag, and finish a sleep. One then exits with 129
whatever the flag is, which is the bug's case. The other does so only if the flag is set, which is a shutdown, and is what a shell does with a `trap` and a
command in the foreground. On Linux, `strace` gave the same calls for both, from before the signal to the exit. Only a second run without the fault tells
them apart.

**Not taken.** Failing both, or calling both `incomplete`, would do that to every JVM and script that shuts down on a signal, which the manual excuses.
A shorter time, or one for `TERM` and `INT` alone, only moves the line: a JVM also shuts down on `HUP`.

## A second look, by another model

**The one rule that cannot have the bug** excuses only what the kernel itself did: a death by the fault's own signal. systemd judges a service's exit code much like that, which is why
Java's units list `SuccessExitStatus=143`. It was built (a9728e0c), tried once on each of these, and reverted.

| the command, and the fault's signal | today | strict |
|---|---|---|
| the bug's case: handles `HUP`, and exits with 129 by itself 40 s later | pass, wrongly | fail |
| `sleep`, `TERM` | pass | pass |
| a JVM that sleeps, `TERM` and `HUP` | pass | fail |
| Node.js with no handler of its own, `TERM` | pass | fail |
| Python with no handler of its own, `INT` | pass | fail |
| bash with a `trap` on `EXIT`, `TERM` | pass | fail |
| `trap 'exit 143' TERM` in a shell | pass | fail |

We had guessed that only JVMs and scripts would be hit. But Node.js and Python also handle the signal and then raise it again, so the rule failed all six healthy
handlers, and two of the project's tests. Their way out would be `may_crash`, which excuses every crash, and so hides more than this bug does.

**Why no other rule can do it.** A rule sees one run, and the two programs above make the same run, so it must judge them alike. The rest were not built:

| idea | why it fails |
|---|---|
| Watch whether the program reads what its handler wrote | The bug's own program does: Python reads the flag, and prints `reloaded`. |
| End the excuse when the process goes back to waiting | A shutdown waits too, for its children or its connections. |
| Run again without the signal, and excuse only an exit that is then gone | A reload that breaks the server, which later exits with 129, is gone too, and stays excused. With measured computing a race may be gone by chance. |
| Let the fault say whether it should end its process | A sweep's `TERM` is meant to, and the bug stays for it. For others it is an option and no fix. |

## A third look, with the ledger

[The ledger](../ledger.md) has an answer for what a run cannot show: `incomplete`. So another model looked for a rule that owes such an exit. These were argued, and none was built:

| idea | why it fails |
|---|---|
| Owe a late exit after any signal but `TERM`, `INT` and `QUIT` | The script would pass, and the same program with `TERM` and 143 would still be excused. A JVM that is slow to stop on `HUP` would be no pass. |
| Owe a new start of the member that the signal has ended | To stop one of three servers for good is a sound test. |
| Take an accepted connection after the signal for survival | A server that drains goes on accepting, and the bug's program has no socket. |

## The fix, for signals that ask for no end

The two programs above do make the same run, so neither may pass. The earlier looks missed that most slow shutdowns make *another* run, which is evidence.
At the signal the kernel notes where each thread waits, by the call and the stack pointer. A shutdown shows if a thread begins, or goes to wait elsewhere, within 2 s, and neither comes back nor ends before its process does.
An exit with the signal's code after those 2 s, with no such thread, makes the run `incomplete`. `may_crash` or a restart policy waives that.

| the command gets `HUP`, and exits with 129 | outcome |
|---|---|
| a Python loop goes on, also after a handler that sleeps; a shell's `trap :` | `incomplete` |
| a handler that takes 30 s; a new thread that does, as in a JVM; a `trap` that does | pass |
| a `trap` that waits for a `sleep 0.7` | pass |

A JVM whose hook takes 30 s passed too. A second `HUP` at first made the shutdown's own wait count as the old one, so a shutdown that has shown is now kept.

**Test.** `signal_faults::a_late_exit_after_a_signal_that_asks_for_no_end_is_excused_only_if_expected`.

**Cost.** An event loop that takes over 2 s to stop on `HUP` waits where it always did, and is `incomplete`. A reload that starts a lasting thread, or after which a thread waits elsewhere for good, is still excused.

**What stays.** `TERM`, `INT` and `QUIT` keep their excuse. A server that drains goes back to its event loop, and a worker finishes its job. Sweeps draw `TERM`, so by argument the rule would take the pass from those sound systems
in order to catch a program that is told to end, ends in time with that very code, and means something else. `reproducers/open/own-exit-soon-after-a-term-is-excused.sh` shows it.
