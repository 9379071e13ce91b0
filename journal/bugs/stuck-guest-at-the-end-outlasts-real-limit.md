# A guest that is stuck as it powers off holds the run past `real_limit`

Open. Its script is in `reproducers/open`.

- **Found by:** A tester of the core, which was a model, as a lead from [a slow teardown](deep-vfork-chain-outlasts-real-limit.md). Another model showed it with a stopped process.
- **How it shows:** The host process of a sleeping guest gets `SIGSTOP`. With `real_limit = "5s"` the run has not ended after 22 s. A guest that is stopped while it has work is [stopped by force](cut-link-defeats-real-limit-and-cancel.md) 10 s after the limit.
- **Cause, from reading:** `PartRunner::end` first marks the deadline as met, so that large results may take their time. It then gives each guest a turn to power off, and nothing bounds that turn. A cancel has the same deadline.
- **Attempts:** none. The deadline could stay in force until the guests are off, but each member's results are collected before the next one powers off.
