# A spread episode was bad input before every host was asked

**Found by** the second tester of the operator's tools, a model.

**How it showed.** One of two hosts lacked the first member's program. The episode failed, and passed with the hosts' names swapped.

**Cause.** A refusal was kept for the episode, though a host checks only its own part's members.

**Fix.** It is kept for the part. If too few hosts have refused nothing, parts are matched to hosts that have not refused them. Only without such a match is the next refusal a verdict.

**Test.** In `farm/placing/tests/retries.rs`: `a_spread_episode_is_bad_input_only_if_every_host_refuses_one_part`.

**Cost.** A mistyped spread episode is asked of more hosts before it fails. A matched episode waits for room on just the hosts of its match.
