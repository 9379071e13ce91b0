# The runbook's way to undo an upgrade stopped the next one

**Found by** a model that tested the operator's tools. After an upgrade from 4f9a60a0 had been undone from a backup, the next was halted by the first agent, as having gone back.

**Cause.** It had: the agent remembered work of the first upgrade that the second import lacked. The runbook did not say so.

**Fix.** The runbook has the step, `restore --as-it-is`. The program is unchanged, so there is no new test.

**Rejected.** An import that begins an epoch by the date would take any old copy of an earlier store for the farm. And two controllers that import at once would no longer race for one name, so the later would drop what the first had confirmed.
