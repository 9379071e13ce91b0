# Four checks had been made gentler, with no second opinion

**Found by** the reader of the manual and the journal, a model, in the history (the last two), and by a model that read a7cb0ad (the first two).

| what had changed | now |
|---|---|
| An etcd member that had lost data was left to vote for 3 s, and not 5 (a7cb0ad). | 5 s again. |
| That member was no longer replaced by `member remove` and `member add`. All of etcd was emptied instead, so nothing tested a farm on an etcd that lives on after such a vote (a7cb0ad). | It is replaced within 60 s again. Only if its vote has crashed another member, which leaves no majority, is etcd started anew. Emptying all of etcd stays, as a fault of its own. |
| Each scenario of kept trunks had a host folder of its own, and two uploads of 4.3 MB in place of three of 5 MiB (e44287c). It no longer touched the folder when nothing was edited (c6c2267). | The shared folder and the uploads are back. |
| The pods example tried any wrong answer of a Service again for 10 s (5fa6e6d). | It waits only over a refusal, or the answer of the pod that it has just deleted. Both are kube-proxy's lag. Any other fails at once. |

**What failed.** With c6c2267 undone too, the short check broke no promise, but no trunk was ever used again, and the rule `coverage` failed. A touched folder
counts as changed, and dropping a trunk is always right. So that change was needed, and has its reason in a comment now. With it alone, 80 branches came from kept trunks.
The guess that a file beside one that a trunk had read would spoil replays was wrong.

**Tests.** `checks/test_checks.py`, and `kubernetes::` for the example. **Cost:** none in the product.

**A second opinion on a795fc5's etcd faults,** by a model that wrote none of them. The 5 s, the 60 s and `member remove` and `member add` are as at 82a61bc, and these faults are no longer optional.
The fall-back is fair: Raft promises nothing once a member has forgotten its vote, the time-out that it replaces blamed etcd and not the farm, and every rule still holds across the emptied etcd.
It was gentler in two ways, both mended. A member that had ended *before* the fault was swept up by the new etcd, and never reported: now all three are looked at first.
And the fall-back left no trace, so a run in which no member ever rejoined looked like any other: now it is in the record as a fault. No rule demands that some member did rejoin.

**A second opinion on a795fc5's `checks/trunks.py` and 1abbfe4's `pods.py`,** by a model that wrote neither. Both are stricter than what they replaced.
`trunks.py` differs from its form before e44287c only in leaving an unedited file's folder alone, which lets more trunks be used again, and so tests more.
`pods.py` keeps its 10 s, and waits over a refusal, the deleted pod's node or an empty answer, where it waited over any. It passes only on the right node's name, as before.
