# `exec` at an episode's end passes on a cleaned member

- **Found by:** A model, in [its own fix](exec-passes-on-a-cleaned-member-of-another-host.md). Another showed it. It is open.
- **How it shows:** A file of the second host's member is deleted. A command on the first host ends the episode as it exits. `exec` exits with 0, and the cluster has failed.
- **Cause:** A part that ends well gives all waiting exit codes, without the other parts' checks.
- **Script:** `reproducers/open/exec-at-an-episodes-end-passes-on-a-cleaned-member.sh`.
- **Considered, and not tried:** Dropping those codes would fail each command that ends its episode. They could wait for every peer's goodbye, which a failed part never sends.
