# The Python client

**Paused by default.** An idle cluster passes its one-hour limit in milliseconds, which is less than one line of a test can take. So a
test gets a paused fork, and time moves only inside `advance`, `wait_for_log` and holds. Running a command takes the hold first, then
resumes, and pauses before it lets go: in any other order the cluster warps in the gap. `lockstep exec` does the same for a paused cluster,
which the agent refuses.

**`wait_for_log` steps.** Following the log of a running cluster and pausing on a match would overshoot by the real delay of the
reply times the speed-up, which is thousands for a quiet cluster. Stepping bounds the overshoot in cluster time, at two requests a step.

**It runs the `lockstep` program for three things**: reading and uploading an episode, `exec` and `forward`. Doing those in Python would
mean a second file reader, a second archive format and a second WebSocket relay. The price is a few milliseconds a call, and that the program must
be installed, which a temporary farm needs anyway.

**What Schemathesis found.** No crash and no reply that broke its schema. The description allowed ports over 65,535, which is fixed. The
server refuses `45.0` for a count, which JSON Schema calls an integer; that stays, and the check's settings say so. With generated ids, 19
of 29 operations only ever answered 404, so the check now hands them a paused cluster, an ended one and a finished batch.
