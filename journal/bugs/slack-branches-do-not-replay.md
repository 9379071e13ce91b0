# In slack mode a fork changed its source

- **Found by:** The testers of the core and of trunks, which were models.
- **How it showed:** 25 of 30 branches of a sweep differed when they were replayed. `cp` and `core` changed the digest too.
- **Cause:** A stop moved an idle member's reading. It then fired the timers that it was sleeping through, and chose its wake-up afresh from the new
  reading.
- **Fix:** An idle spell is state, `Sleep` in `machine/turn.rs`. Its end is chosen once, and only that time, a packet or an order that acts ends it.
  So a stop at a timer's very reading no longer skips the reset of haste either.
- **Test:** `onlookers::`, with seeded pauses, forks, `cp`, `core` and placements in both modes.
- **Cost:** Not measured.
