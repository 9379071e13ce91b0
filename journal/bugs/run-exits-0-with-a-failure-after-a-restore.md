# `run` exited with 0 beside a failure after a restore

**Found by** a model that tested the operator's tools. No release had this.

**How it showed.** A restore had a flaky episode run again, and pass. The waiting `run` had saved its failure, and exited with 0.

**Cause.** The code came from the batch's conclusion, and the results from each episode's first verdict.

**Fix.** The same rule is applied to the verdicts that were saved. If those pass and the farm's do not, the code is 3.

**Test.** `reproducers/mended/run-exits-0-with-a-failure-after-a-restore.sh`. The second case was not run.
