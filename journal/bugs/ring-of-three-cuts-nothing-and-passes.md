# A ring of three sides cut nothing, and passed

- **Found by:** A model that tested the fixes to verdicts.
- **How it showed:** Any two of its members shared a side.
- **Cause:** The ledger asked only for a member on each of two sides.
- **Fix:** It asks for two that share none.
- **Test:** `a_ring_of_three_cuts_nothing`.
