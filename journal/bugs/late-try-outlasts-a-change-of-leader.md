# A first try that outlasts a change of leader is obeyed

**Found by** the tester of the project's record, a model, from what [an earlier fix](late-pause-undoes-a-resume.md) left. It is open.

- **It shows** with a proxy that keeps the first try of a `pause`, a `drain` and a batch's submission, and passes them on after the controller's restart.
  The resumed cluster is paused, the host drains again, and the deleted batch is back. With no restart all three get 409.
- **Cause:** The ids of requests that were sent again are only in the leader's memory (`http/tries.rs`).
- **Left to try:** Store the id and number of each later try in the same write as its change, and load them with the lead. Or have each try name the
  leader's term that it was made for, and refuse those of earlier terms. The first changes the store and the second the API. Neither was attempted.
- **Test:** `reproducers/open/late-try-outlasts-a-change-of-leader.sh`.
