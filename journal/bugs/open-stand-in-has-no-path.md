# An open stand-in for the assertions' file had no path

- **Found by:** A lead from a tester or a fixer, which was a model. Another model showed it.
- **How it showed:** Under a private `/run`, its link in `/proc/self/fd` gave `/`.
- **Cause:** It is on no mount.
- **Fix:** The link gives the path at which it was found.
- **Test:** One more case of `assertions::assertions_count_in_any_root_and_whatever_is_mounted_over_run`.
- **Cost:** None.
- **Left:** `lstat` still sees no stand-in, on purpose: installers would try to back it up. The library's copy shows as a deleted file, which it is.
