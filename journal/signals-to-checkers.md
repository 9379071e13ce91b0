# A signal that reaches a checker

## The problem

A `signal` fault goes by a process's name, so it may hit the program that gives the verdict. `a & b & wait` then exits with 0 though `a` never got to its check.
At 0ff946fc the kernel guessed whether that had happened. It had a list of ten shells and wrappers, took an ignored `SIGINT` for a background job, looked for pipes,
and let a later assertion or exit lift the doubt. To tell a shutdown from a reload after `HUP`, it compared the stack pointers at which threads waited.

Five bugs stayed open, and their files show pairs of runs that are the same call for call, one sound and one a false pass:

| a false pass | the sound run that looks the same |
|---|---|
| [`driver & other & wait`](bugs/driver-that-a-term-kills-beside-a-survivor-passes.md) | `server & driver & wait`, with the server killed on purpose |
| [`trap 'exit 0' HUP`](bugs/driver-that-exits-0-for-a-faults-hup-passes.md) | a test of a reload |
| `driver \| tee log; gzip log` | [`writer \| tee log; check`](bugs/check-after-a-killed-writer-in-a-pipeline-is-incomplete.md) |

## The rule

A signal other than `STOP` or `CONT` that reaches a verdict member or a test command leaves no pass, unless the fault says `expected = true`. The kernel reports whom it reached, and the ledger does the rest.
The same key replaces the stack pointers: a signal that asks for no end excuses one within 2 s, or within 90 s with the key. The guesses are in 0ff946fc, in `machine/reactions.rs` and `machine/signal_faults.rs`.

`no_drawn_script_passes_after_any_signal_that_is_not_expected` nests drivers in shells, wrappers, pipelines, jobs and traps, and sends all 29 signals. On 0ff946fc it stops at a script that passes after all six of its signals.

## Choices within it

- **Who is refused.** A typed file, a sweep and a caller are refused before anything is sent, since such a run could never pass. A guest is not. A refused line is only a notice,
  so a driver that ignored the error would have passed without its fault. Its signal is sent, and the run is `incomplete`.
- **`optional` does not waive it.** That key says that a fault need not act, and not that a checker survives it.
- **A test command's exit code says nothing after such a signal.** Otherwise a script that passes its child's death on as 1 would be a finding of the search.
- **Stored episodes of format 4 get the rule, and are not refused.** At first they counted as having the key, so that their passes stayed passes. That also [passed those which a guess had made `incomplete`](bugs/stored-episode-passes-with-its-driver-killed.md). To keep both would have kept all the guesses.
- **The 90 s after `TERM` stay.** [Four attempts](bugs/own-exit-soon-after-a-term-is-excused.md) failed to tell a slow shutdown from an exit of its own, so the manual states the time.

## What a tester found

The tester was a model that wrote none of the rule. Besides the stored episodes, it found that [a check which runs in another member](bugs/signal-to-a-check-in-another-member-passes.md) did not count.
The kernel there now names the member that called. It does not know which of that member's processes did, so any command from a member with test commands counts.
A summary still counts a branch whose drawn signal reached a test command under "missed a fault". The branch's own reason names the signal.
