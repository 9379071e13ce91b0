# Many brief shared mappings make a kill for memory `incomplete`

- **Found by:** A tester, a model.
- **How it shows:** After a process has mapped, touched and unmapped a small piece of shared memory 12,000 times, any kill for memory in its member makes the run `incomplete`, for "shared memory in over 12,000 separate places", though it never had more than two at once.
- **Cause:** In crates/guest/kernel/src/mm/shared.rs:214 raises `shared_runs` as a run opens, and nothing lowers it when the run is unmapped or closed, so line 127 loosens all that the process still maps. Read.
- **Why it is open:** No fix has been tried yet. The tester suggested this: count the runs that are open now. By reading, MADV_DONTNEED and MADV_REMOVE (close_shared) leave the count raised too.
- **Test:** [its reproducer](../../reproducers/open/brief-shared-mappings-make-a-kill-incomplete.sh).
