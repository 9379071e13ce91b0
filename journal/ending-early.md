# Stopping a command, and ending a branch early

## A command that is stopped

`why` was stopped after ten minutes and 184 forks of MongoDB, and printed nothing. A `shrink` whose time was up exited with 0, and one that had not finished its first run said that the run "did not fail again".

| question | chosen, and why |
|---|---|
| Which forks of an unfinished round count? | For each time, those before the first that has not ended. Failures often end sooner than passes, so counting all that have ended would raise the rate just where it is measured |
| May a stopped `why` name a moment? | Yes, by the same test at 0.001. The span is only wider |
| Has `why` a default limit? | No, since it had none |
| What does a stopped `shrink` exit with? | 3. Its 0 says that no fault can go |

An estimate is the runs that are left, times the mean real time of those so far. A retry counts the shifts that it has planned, and guesses its pairs from the old programs' rate. A shrink assumes that no more faults can go.
The simulated retry's count is within a quarter of the truth after its first third. The others' were not checked against anything.

## The time after the last fault

39% of the kubeadm suite's time comes over a minute after its last fault. Lockstep cannot know when a cluster has recovered, so `explain` gives the time and the computing after the last fault or recovery action, and names that action.

Only the driver can end a branch, since a run that is cut short has no verdict. So it must be told. Only the last of these was built.

| way | why not |
|---|---|
| A file that says when the faults will be over | A run's past would depend on its later faults. No trunk could be shared, and a search could not add a fault to a recording |
| A file that appears once none is left | The same: a trunk has none left until its branches fork |
| A new kind of fault | It needs the guest kernel, and every rule on faults |
| **A `signal` fault that the sweep adds to each branch** | It forks, replays and shrinks as any fault does |

The signal is `WINCH`. It goes to every process of a name, and `USR1` would kill a driver's helpers, or a driver with no handler. A search sends none, since it adds faults to runs that have ended.
It did not shift as any fault does: [`retry` moved faults past it](bugs/retry-moves-faults-past-a-finish.md). With `[kubernetes]`, a tester's two branches ended after 18 and 20 s of a test of 100.
The gain is by arithmetic at most 1.64 on that suite. It was not measured, and counts towards no target.
