# A loop of panics passes a search

This is what is left of [crash-loop-passes-a-search](crash-loop-passes-a-search.md), which has who found it and the cause.

- **Why it stays:** A panic's exit code is an ordinary one. A client that exits while a fault keeps its server down loops just the same, and relies on its restart policy.
- **Not yet tried:** Failing a service that still loops once no fault has been in force for a while.
