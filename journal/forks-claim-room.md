# Forks and paused trunks claim room as boots do

**The problem.** Three bugs showed that weights, priorities and caps held only for boots. A fork kept no room, so it lost every gap to smaller clusters. To make up for that, a batch with nothing running forked regardless, and many such batches kept a machine over its cores for good. And a paused trunk counted against nothing.

**Forks.** A branch that finds its hosts full now keeps them, which made the exception needless. What remains of it is for a host that paused trunks fill: while the earlier claim lacks more than a core, a batch's first branch may use a free one, since only branches use trunks up. A machine with nothing at work always forks, so no two claims can wait for each other. On hosts of one core, that can still pass over a spread cluster.

A simulation frees four cores one by one. In 20 drawn mixes of teams, priorities and sizes, each batch gets exactly the same cores for branches as for repeats. Only eight of a team's batches go on keeping their trunks' hosts in rounds in which those have not changed, so that a round stays cheap.

**Trunks.**

| option | outcome |
|---|---|
| Count a paused trunk as a core. | Not tried. A team with a cap of one could never fork. |
| Boot no more trunks than the cap. | Not tried. It does nothing for a team with no cap, or whose cap is lowered, and its batches would not take turns. |
| Any idle trunk gives way to whoever keeps room. | Not tried. Equals would evict each other, and each branch could cost a boot. |
| Only to a better right. | Chosen. |

A trunk gives way if its team has more trunks than its cap lets it use, or more clusters for its weight than the other team would have with the room (a trunk and one branch [count as one](bugs/equal-teams-trunks-evict-each-other-after-every-branch.md)), or to a higher priority of its own team. One goes each second, since a host's figures lag. So two teams that each need a whole host still wait for each other's trunk to be used up, as do equal batches of one team.
