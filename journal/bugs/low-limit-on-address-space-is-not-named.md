# A low `ulimit -v` showed only as "exited with status 12"

- **Found by:** A lead from a tester or a fixer, which was a model. Another model showed it.
- **How it showed:** Under 16 GiB or less every attempt was lost at boot. Under 20 GiB, so was one whose program reserved 40 GiB.
- **Cause:** Guests inherit the limit, and nothing but `doctor` looked at it.
- **Fix:** If the host refuses a guest memory under such a limit, the reason names it. That holds for any agent.
- **Test:** `surroundings::a_limit_on_address_space_is_named_when_a_guest_meets_it`.
- **Cost:** None.
- **Rejected:** Refusing any limit at the start, since small episodes pass under 17 GiB.
