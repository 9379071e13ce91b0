# `resume` exited with 0 and left its cluster paused

**Found by** the tester of the core under faults, a model.

**How it showed.** A paused cluster ran for an open `exec`, and the leader restarted while a `resume` was on its way.

**Cause.** The client took a later clock as proof that its first try had been obeyed.

**Fix.** That of [the waiting resume](waiting-resume-undoes-a-later-resume.md): the client always sends its order again, and the cluster knows a repeat.

**Test.** The same. The tester's script passes with no further change.

**Cost and limits.** None more.
