# One life for each member

**Problem.** Whether a member was down was kept in six places: the verdict's `Fate`, the services' `Stage`, the member's power, the faults in force, and two lists of outages.
Each event updated some of them, none knew who had caused an exit, and sweeps had a seventh model in which a reboot took no time. Seven bugs came of that.

**Design.** Every part keeps one `Life` for each member, and only `Life::step` changes it. It has the machine, the command and the stops, each with its author: the member itself, a draw, the file, a guest or a caller.
The verdict, start conditions, quiet spells and the leaving out of drawn faults read it. A member's own part still notes what its kernel has been told, since the packet path reads that and a reboot passes through it in two steps.
`after_any_faults_a_members_life_is_its_kernels_and_no_draw_ends_a_guests_stop` holds the two together, over 300 seeds.

In a cluster with no services, a life does not hear of a server's own exit. That would cost a stop of the cluster for each, and the one fault that needs to know, `crash`, asks the kernel.

## How long a shutdown lasts

These were argued, and only the last was built.

| option | why not |
|---|---|
| Draw as if it lasted its whole `grace` | Most servers stop at once. With the default of 90 s, three reboots that fit in 45 s would take five minutes, so sound sweeps would end before their faults or be refused for their `limit`. Every seed would draw other times, too. |
| Put the next fault off until there is room | Every branch would get all its faults. But searches, shrinking and kept trunks all know a fault by its time, and a driver may count on quiet after the sweep's reach. |
| Leave the next fault out | Chosen. A quick server meets the same faults as before, and a slow one leaves some branches untried. |

`Sweep::span`, through which sweeps and searches both draw, gives each fault the `overlap`, so `branch.toml` runs the same way.
