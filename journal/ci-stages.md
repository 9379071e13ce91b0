# Keeping CI under 30 minutes

**Problem.** `.ci/run` took 1,845 s at 1eaafd0f on a machine that began with nothing installed, and the tutorials were about to add a Kubernetes cluster. No test may leave CI, and none may change its bounds.

The log of a run of 860a8ce1 showed where the time went. Its first half was crowded.

| stage, one after another | seconds |
|---|---|
| installing | 23 here, and several minutes on a new machine |
| lint, beside the builds | 272 |
| the Python suites and the short outside check, beside the release build | 391 |
| the timed Rust tests | 24 |
| the other Rust tests, of which the last 80 s were one model that ran alone | 700 |
| the reproducers | 232 |
| the installs, as an ordinary user | 54 |

| option | |
|---|---|
| Start the builds before the installation, and not after it. | Done. They need nothing that it installs, and `scripts/test` repeats a build that failed. |
| Start the exhaustive models early. | Done. They came last by their names. |
| Run the Python suites beside the Rust tests, which use half of the cores. | Done. The risk is the outside check, whose takeovers have a bound of 6 s of real time. It passed so under a load of 200. |
| Speed up the planted breaches of the outside check. | Not worth it. We guessed that they were most of its time, but they take 116 s of 704 on eight cores. The three records take the rest. |
| Run the reproducers beside other tests. | No. Several measure time, and an open bug that fails to show fails CI. |

The three changes were not timed apart.

**The first run with them, under a load of 60 to 220, failed two tests, and both were right to fail.** A reworded message had lost the words that one test looks for.
The other had hung once before with no explanation, and this time led to [a real bug](bugs/output-waits-for-itself-behind-the-reserve.md). Neither test was changed.

**The second, also crowded, failed two others.** One was [a race after an upgrade](bugs/upgrade-returns-before-the-control-plane-restarts.md), which was the product's fault.
The other was the short outside check, on [the 404 for a lost warp log](promises-and-checks.md#a-lost-warp-log-the-rule-was-wrong). That run began before the wrong rule was replaced.
