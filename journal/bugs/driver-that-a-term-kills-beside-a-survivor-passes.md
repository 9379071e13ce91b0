# A driver that a `TERM` kills beside a survivor passes

- **Found by:** The model that mended [the case in which all die](driver-that-dies-of-a-term-under-wait-passes.md).
- **How it showed:** `a & b & wait` passes with `a` killed before its check, if `b` goes on or the script then runs another program.
- **Cause:** A bare `wait` gives 0.
- **Fix:** None: it is open. `server & driver & wait`, with the server killed on purpose, makes the same run and is sound. A script can wait for each job by its id.
- **Test:** Its script, in `reproducers/open`.
