# When a killed verdict member fails its episode

A verdict member that is killed and not restarted fails the episode. For a fault in the file, it is known at once whether a restart
follows. For `lockstep fault`, it is not.

At first the episode ended at the kill, even in a pause. So a script that stepped a cluster could not take its verdict member down, let
some time pass and bring it back. Since 02dd18b the verdict waits while the cluster is paused or runs to an `--until`, and comes once it runs free.

The price is that pause, kill and `wait` now blocks until a `resume`. Two of our own tests did just that and hung (44bcf80), so others' scripts
may too. `wait` says so when its cluster is paused, and the changelog has the step.

We weighed, and did not build, letting `wait` bring the verdict on. Someone who only watched a cluster would then change how it ended.
