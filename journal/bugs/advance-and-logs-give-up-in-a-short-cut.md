# `advance()` and `logs` gave up in a short cut

- **Found by:** A tester of the latest fixes, a model.
- **How it showed:** The farm's only host was cut off for 20 s. They gave up at 10 s, as did `resume` and `forward`, though the cluster lived.
- **Cause:** Each reads the status first. [Since ea5dfa4f](wait-hangs-when-the-only-host-loses-power.md) that was 409 for such a host, which no client retries.
- **Fix:** It is 503, which every client repeats for 60 s. `status`, `wait` and Python's `wait()` must not wait for the host, so they send `Prefer: wait=0` and still get 409.
- **Test:** `a_client_waits_for_the_only_host_to_come_back_unless_it_prefers_not_to`. The tester's script passes, and so does the one for `wait` after a power loss.
- **Cost:** If the only host has lost power, the others give up after 70 s, not 10. So they do in a longer cut, though the cluster may yet come back.
