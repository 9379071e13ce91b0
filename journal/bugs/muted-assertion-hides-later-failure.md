# A muted assertion hid every later failure of its branch

**Found by** a model that brought other people's set-ups over. Every restart lost data, 181 of 182 branches ended at a muted assertion two seconds
before that, and the search exited with 0.

**Cause.** `mute` was a filter in the controller, on runs that had already ended. The agent knew nothing of it.

**Fix.** The episode itself has a `mute`, into which a search puts its sweeps' patterns. The agent notes an assertion that matches, and goes on. As the
patterns are in `episode.json` and `branch.toml`, whatever is made of the run does the same. Such a branch can be a state, so the search also grows past it.
A retry gives the old programs the old patterns and the new ones the file's, less any that matches the failure itself.

A branch that a muted exit, timeout or lack of a verdict has ended now makes the search exit with 3. The status counts the muted branches that passed, and not those that
ended, so a stored search with no such count reads as unproven, which it was.

| other option | why not |
|---|---|
| Go on past a muted crash too | The server is then gone, and the driver's failure would be a new finding with the same cause. |
| Pass a muted exit of the last verdict member, since the run would have ended there | A driver usually exits at its first failed check, and nothing shows whether it had others. |
| Have the agent read the sweeps' patterns | `run` would mute too, and `branch.toml` has no sweep. |

**Tests.** `a_run_goes_on_past_a_muted_assertion_and_so_does_all_that_is_made_of_it`. `a_muted_failure_is_counted_and_passes` required the false pass, and
is now `a_muted_failure_that_ends_its_branch_is_counted_and_is_no_pass`. The rule `clean_search_is_checked` of `checks/` changed with it.

**Cost.** A nightly search with a muted crash exits with 3 until that is mended. It still exits with 1 for anything new.
