# A proxy's lasting 502 had no bound on attempts

**Found by** a model, by reading.

**Cause.** A proxy's 502, 503 or 504 counts as an outage, which uses no attempt. A download that a proxy can never pass on, as one that is too large or slow for it, was tried for ever.

**Fix.** The agent tries for a minute, and then tells the leader over its link. If the error is a proxy's and the leader can see the files itself, both the controller and the store work. The attempt then counts as the host's fault, so the episode moves to other hosts, and ends after 30.

**Test.** `a_proxys_error_counts_as_an_attempt_while_the_controller_and_its_store_work`, with a played agent. No real proxy was tried.

**Cost.** A store that describes its files but sends them too slowly for the proxy, for half an hour, now ends episodes as `cluster-failed`.

**Hand-ins** had no bound either. An agent now gives up a batch's output after eight errors of a proxy while its link works, in about 10 s, and that counts as the host's fault. A caller's cluster cannot run again, so its output goes on waiting.
The test is `farm_waiting::output_that_a_proxy_never_passes_on_costs_an_attempt`.
