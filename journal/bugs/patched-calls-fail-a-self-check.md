# A program that checks its own code sees patched calls (open)

- **Found by:** The tester of the known bugs, which was a model.
- **How it showed:** A static program's checksum of its text changed after 1,000 calls.
- **Cause:** A busy `syscall` is rewritten into a jump.
- **Fix:** None.
- **Test:** The reproducer stays open.
- **Tried, and left:** Both were only argued. Hiding a patch needs execute-only pages, which this host lacks. With no patches [every call would take a
  host signal](../catching-calls.md), which is charged, so all programs' clocks would be wrong for the sake of these few.
