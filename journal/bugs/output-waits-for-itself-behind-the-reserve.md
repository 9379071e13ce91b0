# An attempt's output waited for ever for the room that it held itself

- **Found by:** CI on crowded cores, where `a_shortage_in_which_an_agent_first_starts_costs_no_episode` hung. It had hung [once before](../tests-that-fail-by-chance.md), and had then passed over 500 runs. This time its farm was still alive, so it could be asked.
- **How it shows:** On a farm from `up`, an episode fills the disk that the agent and the store share. The batch then stays `running`, and says that its results are not yet stored for lack of space. It goes on only if somebody else frees room.
- **Cause:** An object that can be made again waits five seconds for room and is then refused for good, so that its agent deletes its copy. But each write first refilled the log's reserve, and a failure there was always reported as temporary.
  The reserve lacks a piece only if the log was written while the disk had no free block at all. That takes a commit in the moment between the disk's filling and the hand-in, which is why it was so rare. `strace` showed each try fail on `reserve/15`, before any of the body was read.
- **Fix:** A reserve that has no room counts as a full disk for the object behind it, so the same rule decides both. The test points a piece of the reserve at `/dev/full`.
- **Wrong guesses:** The first time, we suspected an orphan after `SIGTERM`, and then a leftover that kept the disk under the least that a host needs.
- **Cost:** Such a write now reads its body before it is refused, as any write to a full disk does.
