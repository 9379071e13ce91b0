# Small slips of controllers

**Found by** models, by reading and in passing.

| how it showed | cause | fix | test |
|---|---|---|---|
| A leader whose folder hung kept its term and its agents, while another could take over. | Only writes were watched for rivals, not the look that comes before a 404. | Both are, and the term ends after a lease. A controller with no rival still waits, since nobody could take its place. | `a_leader_whose_look_at_the_store_hangs_gives_up_its_term` |
| A new leader whose mark hung renewed its lease and served nothing. | That write had no bound. | It goes on without the mark after 10 s, as after a failure. | none; tried with a FIFO in the mark's place |
| `token create` and `token revoke` exited with 3 just after a restore. | They are sent only once, and met 503. | They first wait for a leader with a request that can be repeated. | `a_new_token_waits_until_somebody_leads` |
| `episodes_total` was below the number of verdicts. | A trunk that ended before its fork counted once for all its branches. | Each counts. | `each_branch_that_gets_its_trunks_verdict_counts_as_an_episode` |
| `drain --wait` of a last host whose agent had been killed exited with 3, where 9b1f49ad gave 0. | Its clusters were kept in case it came back. | A drain fails them if [a knock](../knocking.md) finds that the agent has gone. | `a_closed_link_shortens_the_lease_only_of_an_agent_that_has_gone_and_a_drain_waits_for_any_other` |
| After an upgrade, `run --branch sweep-1 --batch NAME` did not pick its batch up. | The comparison ignored the new marks of drawn faults only in branches. | It ignores them everywhere. | `a_lone_branchs_drawn_faults_compare_equal_to_an_earlier_releases` |
| `--batch .` exited with 3 and 405. | A URL drops such a segment. | The client quotes it, and the farm refuses the name. | `a_batch_that_is_named_by_dots_is_bad_input` |

No test showed that a hold's renewal waits for no commit. It does not, and `a_holds_renewal_waits_for_no_commit` now shows it.
