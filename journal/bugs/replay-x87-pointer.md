# Saving the x87 state spoiled a replay on AMD

- **Found by:** An earlier tester, which was a model.
- **How it showed:** A program that called `fegetenv` was called replayable, and differed.
- **Cause:** The saved state has the last x87 instruction's address, which an AMD host clears at a task switch.
- **Fix:** The instruction is [patched](../telltales.md) to clear that address. The open case of [`rdrand`](rdrand-spoils-replay-silently.md) covers
  generated code.
- **Test:** `telltales::a_saved_x87_state_holds_no_addresses`.
- **Cost:** As for `rdrand`.
