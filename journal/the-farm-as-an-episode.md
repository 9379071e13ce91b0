# The farm as an episode

## The problem

Many of the farm's bugs have needed a change of leader, a partition, a move and a restore at once. Hand-written tests cannot list those, and `checks/` meets them in real time and cannot replay them.
The exhaustive models cover the deciding code, but not the leader's tasks and locks around it.

## The design

[`checks/own_farm`](../checks/own_farm/README.md) makes the unmodified controllers members of an episode.

| question | choice | why |
|---|---|---|
| Which agents? | The benchmark's mock, as a program of its own | Real agents need user namespaces, which guests lack. One mock serves both uses, so the link has only one imitation. |
| How is a second life seen? | A part counts steps, and the count is its snapshot | A rollback and a split both repeat a step, so the driver needs no notion of placements, and shares no reasoning with the farm. |
| How do steps reach the driver? | By UDP, once | A lost one can only hide a breach, but a repeated one would invent it. |
| Which language has the driver? | Rust | The Python client needs packages that a guest's Python lacks. |

The mock's parts used to advance only while it had a link. They are tasks of their own now, since a cut-off host that runs on is the very case to test.

## What went wrong first

- The mock's output was 10,000 zeros. `backup` reads outputs, and refused it, so it is a real archive now.
- The planted second verdict at first showed only by luck, and then as a lost one. A restore of a whole store gave no second verdict at all. So the driver now loses the store, and lets the episodes run again before it looks.

## What it has found

One bug, in a run with no faults: [a restore of a whole store failed moving clusters](bugs/restore-of-a-whole-store-fails-a-moving-cluster.md) where there were several controllers, after a first fix had passed its test with one.
The run was the same each time, so we paused it inside the halt and asked each controller, which showed that the fault was the client's.

Six searches before that fix found no lost batch, second verdict or second life. Each ran for under three minutes on four shared cores, with the test build and 45 s of work a branch.

| `restore` | faults a branch | passed | missed a fault |
|---|---|---|---|
| `never` | 5 | 98 | 0 |
| `openly` | 5 | 81 | 0 |
| `after-loss` | 5 | 70 | 1 |
| `never` | 9, and shorter | 126 | 3 |
| `openly` | 9, and shorter | 71 | 0 |
| `after-loss` | 9, and shorter | 120 | 11 |

That is little. Three of them were still meeting new signs, and a search lets any cluster fail once there has been a restore, which is why none reported that bug.
The planted breaches are in the mock and the driver. We have not yet shown that a search finds a bug that is planted in a controller.
