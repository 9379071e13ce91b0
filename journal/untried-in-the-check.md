# How the outside check knows that a branch is untried

## The problem

The check expected every branch of its sweeps to pass. Once the ledger judged each fault, a quarter were untried: a witness had not flushed
while its disk was slow, or a throttle met free computing. Two runs of the short form gave 29 and 30 violations.

## The choice

| option | verdict |
|---|---|
| Accept either outcome | Rejected. A ledger that always said the same would pass. |
| Have witnesses do everything all the time | Not tried. A member may be off or frozen for all of another fault, and no untried branch would ever be checked. |
| Have witnesses announce each write, flush and packet | Chosen. `untried_is_true` finds each drawn fault to have acted, missed, or either, at an edge. |

On 900 branches it found 3,610 faults to have acted and 244 to have missed, left 46 open, and agreed with every verdict.
Its first form took every `crash` to act, and was wrong in 1 of 600 branches, where a signal had ended the witness.

Free sweeps must still have exactly the outcomes of `warp = "off"`. Charged ones draw other faults each time, so there `pass` and `untried` compare as equal.
