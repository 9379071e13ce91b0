# The lead swung for as long as a cut lasted

**Found by** a tester of [a fix](cut-off-leader-with-a-local-agent-loses-every-other-host.md), a model. No release had it.

**How it showed.** With one host dead and one on each side of a cut, a new term began every 8 s, and the dead host was never fenced.

**Cause.** A leader gave way if it missed most hosts, and the dead one counted against both sides.

**Fix.** It gives way only if it hears no other machine, and counts only hosts that it has heard in its term.

**Test.** `a_leader_that_hears_only_its_own_machine_offers_its_place_and_keeps_callers_clusters`.
