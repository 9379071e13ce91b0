# A quiet spell steps back the date of a stored episode

- **Found by:** A tester of [the whole plan](../whole-plan.md), a model.
- **How it shows:** An episode that 0ff946fc queued, or its `branch.toml`, steps a date ahead. A spell now steps it back, which fails a program that passed.
- **Cause:** The new rule did not look at the episode's format.
- **Fix:** In episodes from before format 5, a step outlasts every spell.
- **Test:** `compose::templates::a_step_of_the_date_outlasts_a_spell_in_an_episode_that_0ff946fc_stored`.
