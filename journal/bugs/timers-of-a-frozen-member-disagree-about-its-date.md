# A frozen member's timers for one date disagreed

- **Found by:** The tester of guests and replays, a model.
- **How it showed:** The date went an hour ahead and back during a freeze. A timerfd fired at the thaw, and a sleep until the same date went on.
- **Cause:** A timerfd takes each step as it comes. A sleeper was only woken, and looked at the date when it next ran.
  The same mistake made a sleep end early: if the date stepped back during a freeze that outlasted the old deadline, the sleeper went by that deadline.
- **Fix:** A step notes each sleeper whose date had come, as Linux's timer would have fired by then. Any other wakes only at its date.
- **Test:** `dates::a_frozen_members_timers_for_one_date_agree`, for both cases, with a sleep, a timerfd and a POSIX timer.
- **Cost:** None that should show.
