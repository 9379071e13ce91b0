# One team's slow uploads held up all results

- **Found by:** A tester of what one caller can do to a shared farm, which was a model.
- **How it showed:** Beside 64 uploads at 20 kB/s, no episode with over 64 KiB of output got its verdict.
- **Cause:** Callers and agents shared 64 places and 256 MiB, and a sender kept its share however slow it was.
- **Mended:** The agents and each team have such a budget of their own.
- **Cost:** While the store is slow, a controller may hold 256 MiB for each team that uploads, and not 256 MiB in all. A team's slow uploads still hold up its own.
- **Test:** `stalled_callers::slow_senders_hold_up_nobody_else`.
