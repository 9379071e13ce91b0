# A wipe is owed for `mkdir` and then `chmod`

- **Found by:** A tester of the fixes to verdicts, a model.
- **How it showed:** A service that only made sure of its log folder was `incomplete`. 9b1f49ad passes.
- **Cause:** [Only what `mkdir -p` does](wipe-that-spares-a-folder-tested-by-mkdir-passes.md) shows that a program does not go by `EEXIST`.
- **Fix:** None: it is open. One that does go by it makes the same calls, and that false pass is worse. `optional = true` waives it.
- **Test:** Its script, in `reproducers/open`.
