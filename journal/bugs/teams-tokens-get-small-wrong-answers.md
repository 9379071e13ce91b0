# Teams' tokens got three small wrong answers

- **Found by:** A tester of what one caller can do to a shared farm, which was a model.
- **How it showed:** `forward` refused a token with only `exec`. A team heard that its own altered result did not exist. `token revoke` sent and printed a token that had a blank after it.
- **Cause:** `forward` asked for the cluster's status. A batch's ended cluster named its team only in the damaged object. All that was not exactly a token was taken for an id.
- **Mended:** Without `read`, `forward` uses a route that tells only whether the member exists and when the cluster ends. For a damaged result, the leader looks in the verdicts of the team that asks. `revoke` trims its argument, and neither sends nor repeats what is no token and no id.
- **Left:** A search's run has no verdict, so if its ending is damaged its team still hears that it does not exist.
- **Test:** In `teams`: `forward_needs_only_the_right_to_enter_and_ends_with_its_cluster`, `only_its_own_team_hears_that_a_result_is_damaged`, `a_pasted_token_is_revoked_or_at_least_not_repeated`.
