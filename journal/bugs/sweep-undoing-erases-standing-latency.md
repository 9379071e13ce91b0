# Undoing a drawn fault erased the file's own latency, disk, throttle or partition

**Found by** a model that swept two zones 40 ms apart. After the drawn fault, the rest of each branch ran with no latency one way, and passed.

**Cause.** A drawn fault replaced what it found, and its undoing set the defaults. So the latency was gone during a drawn `jitter` too, and a drawn
`thaw` or `restart` ended the file's own `freeze` or `kill`.

**Fix.** Conditions are drawn with `add` and undone with `remove`, and a stop that would meet one of the file's is drawn anew: [faults-in-force](../faults-in-force.md).

**Tests.** `faults_in_force::a_drawn_fault_adds_to_what_the_file_or_a_guest_has_set_and_leaves_that`, and the property
`drawn_faults_leave_the_files_own_in_force`, which also reads each written branch back.

**Left.** A drawn `thaw`, `restart` or `relaunch` still ends a *guest's* `freeze`, `kill` or `crash` of the same member, which no draw can foresee. It gives a notice.
