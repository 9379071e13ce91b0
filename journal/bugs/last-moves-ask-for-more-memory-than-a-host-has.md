# A batch's last moves could ask for more memory than a host had

- **Found by:** A tester of the farm's plans, a model.
- **How it showed:** In 100 seeded farms, moves that all peaked at once would have used a host's reserve in 48, and more than all its available memory in 15. The clusters there differ a hundredfold, and a third share large files.
- **Cause:** A branch's reported size leaves out the files that it shares with its base run, and a move copies those. Each check also multiplied this cluster's size by the number of moves, whatever the others' sizes were. A host's arrivals and departures were checked apart, and neither check kept the reserve. Early starts went to hosts with moves under way, and moves to a host that a client's cluster was on its way to.
- **Fix:** Agents report those files. The leader adds up, for each host, twice the size and once the files of every move that it takes part in. That must fit beside the reserve and the clusters that are starting. Such a host gets no early start. An agent also reports its load as soon as it has restored a cluster.
- **What is left:** That clusters grow by at most half is still an estimate. An episode that starts on a free core does not count the moves under way. Moves off drained and starved hosts still go by a cluster's reported size. In these cases the agent's own checks apply: it refuses a save or a restore that does not fit, and ends its youngest episode when memory runs low.
- **Test:** `placing/tests/finishes.rs`.
