# A bare request heard of a stalled only host after ten minutes

It was the price of [keeping the clusters of a lone controller that is cut off](lone-controller-of-one-host-cut-off-loses-started-clusters.md). A leader that hears no host and no new request cannot tell
a stalled host from its own cut, and fences nobody for ten minutes. The command and the Python client ask `/healthz` each second, so only a program with one bare request waited so long.

| option | verdict |
|---|---|
| Count an open request as heard, or fence at once | Both lost clusters behind a stalled relay, which keeps connections open and acknowledges keep-alives. |
| Redirect the request to itself | `curl` without `-L` would take the redirection for its answer, and exit with 0. |
| **Answer 503 after 5 s of doubt** | A caller that is there learns why it waited, and asking again proves that it is heard. One behind a cut proves nothing, and nobody is fenced. |
| **Under `up`, count an open request as heard** | Its own agents are its children on loopback, so no cut can silence them all. |

**Wrong guess.** That the leader had to decide whose fault the silence was. It can ask.

**Cost.** Against a `controller`, the first answer is 503 and not the failed cluster. After a cut of over 8 s that kept its connection, a request about a cluster gets that 503 too, where it used to go on.

**Test.** Its script, unchanged, for `up`, and `one_that_may_be_cut_off_itself_is_told_to_ask_again_and_then_hears_of_a_stall`.
