# A proxy that closed a host's link got the host fenced after 3 s

- **Found by:** A model, by reading. Another model showed it.
- **How it showed:** A relay closed the link of one of two hosts, and refused it for 6 s. Its paused cluster failed, though a stall of under 10 s should cost only its own time.
- **Cause:** A closed link was taken for an agent's death, which leaves 3 s of its lease.
- **Fix:** The host gets the rest back unless [a knock](../knocking.md) finds that its agent has gone.
- **Test:** `a_closed_link_shortens_the_lease_only_of_an_agent_that_has_gone_and_a_drain_waits_for_any_other`.
- **Cost:** A dead agent's clusters fail after 10 s, not 3, if its address has gone with it or a firewall drops the knock.
