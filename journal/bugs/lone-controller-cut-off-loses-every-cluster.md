# A lone controller that was cut off for 10 s lost every caller's cluster

**Found by** the tester of the record, a model.

**How it showed.** It fenced all three hosts, and removed a cluster whose owner had never stopped renewing.

**Cause.** Leases ran though the controller heard nobody at all.

**Fix.** While none of several hosts is heard and no request has come since, hosts' and owners' leases stand still, and for up to 5 s after. That lasts at most ten minutes.
The last two must have fallen silent within 5 s of each other. The first attempt lacked that, and kept a host that had been dead for 7 s once the other was paused too.
An owner that has missed its usual time to renew counts as one of the two, which covers a farm of one host.

**Test.** `a_lone_controller_that_hears_nobody_fences_nobody`, `the_only_host_is_not_fenced_if_an_owner_has_fallen_silent_with_it`, and a unit test of the rule.

**Cost.** If all hosts die at once and nobody asks anything, their clusters fail up to ten minutes later.

**Left, and [mended later](lone-controller-of-one-host-cut-off-loses-started-clusters.md).** With one host and no owner, or a link that closes before the owner is overdue, the controller sees just what a lost host would show it, and that must be fenced. So it is while a caller on the controller's side keeps asking.
Waiting whenever nobody asks was rejected: a caller that already waits would hear of a dead host ten minutes late.
So, on a second look, was waiting while no request is even open. With one host, a cut at the controller and a cut at the host are the same event, and the manual promises that a host is fenced after 10 s of that.
Any fix must give up that promise for farms of one host.
