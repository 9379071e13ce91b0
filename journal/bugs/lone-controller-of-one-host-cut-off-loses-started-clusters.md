# A lone controller that was cut off from its only host lost started clusters

This is what [the first fix](lone-controller-cut-off-loses-every-cluster.md) left.

**Cause.** A cut was believed only if two parties fell silent together. One host with no owner is one party.

**Fix.** The leader fences nobody while it has heard no host, and no request since the last host fell silent. The rule about two parties is deleted, with the owners' habits that it needed.

That was rejected twice, because a caller that already waits sends nothing, and would hear of a dead host ten minutes late. But commands that wait already ask `/healthz` each second.
They now show the token there, and such a request counts as a caller. A monitor's has none, which matters since it is often on the controller's side of a cut. The Python client now asks too.

**Test.** `nor_does_it_fence_its_only_host`, `a_command_that_already_waits_hears_that_the_only_host_has_stalled`, `a_bare_request_that_already_waits_hears_that_the_only_host_has_died`, and `the_only_host_is_fenced_only_once_somebody_else_is_heard_or_ten_minutes_have_passed`.

**Wrong guesses.** The first version made a bare `GET .../wait` wait ten minutes for an agent that was killed, which an older reproducer showed. A killed agent closes its link, and a cut that did so would close the caller's connection too.
So a request that stays open after a host has hung up counts as heard. It cannot count for a host that is only silent: a stalled relay keeps both connections open.

A request at the very moment of the last host's silence counted as later, which the old test of an owner showed. A margin of a second would have delayed every dead lone host by two, so only the tie was changed.

**Cost.** If the only host dies while nobody is heard, the first caller sees it `silent`, and `lost` up to 12 s later. A program that waits on one bare request hears of a silent host after ten minutes.
A cut that lasts longer than that still loses the clusters, and so does one that leaves a caller on the controller's side.

**A change that came with it.** Without the rule about two parties, a host that has been silent for 7 s is kept too once the last other host falls silent. So the reproducer of
[an abort under a dead leader](abort-under-a-dead-leader-counts-as-flaky.md), which pauses both hosts and waits with no request, no longer reaches its trigger. With a request in that wait it passed three times of three.
Putting the rule back was considered: but a link that closes counts as seconds of silence at once, so a true cut could then lose a host.
