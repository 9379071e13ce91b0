# `retry` says `fixed` of a bug that moves while no line does

- **Found by:** The model that mended `retry`. Another model showed it.
- **How it shows:** A restart at 65 s tears the old program's file, and one at 105 s tears the new one's. `retry` exits with 0. It does not if the program prints a line as the rewrite begins.
- **Cause:** A fault is aimed at its old time and at lines of output, and neither leads to the new moment.
- **Why it stays:** Nothing that [a retry looks at](../evidence-for-a-fix.md) shows the move. No fix was tried.
- **Test:** `reproducers/open/retry-says-fixed-of-a-bug-that-moves-silently.sh`, which is expected to fail.
