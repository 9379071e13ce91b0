# After a step of the clock, two commands fail each other's clusters

**Found by** a tester of [the seals](cleaned-agent-cache-changes-verdicts.md), a model. That fix turned waste into lost attempts.

- **It shows** when two `run` commands that share a large upload start on either side of a step of the machine's clock. Each lost 5 to 8 attempts.
- **Cause:** The shelf told boots apart by `btime`, which moves with the clock. So each command took the other's unpacked folder for one from before a reboot, and unpacked it again in place.
- **Fix:** The shelf's date comes from the boot's id. An upload's seal is checked only while a member's tree is laid out from it, unless the member runs on it in place.
- **Test:** `reproducers/mended/clock-step-makes-two-runs-fail-each-other.sh`, with a time namespace.
- **Cost:** Archives on the shelf have a date in the 2030s.
