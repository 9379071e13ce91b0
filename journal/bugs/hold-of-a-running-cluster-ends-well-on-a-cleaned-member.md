# A hold of a running cluster ends well on a cleaned member

- **Found by:** A model, in [its own fix](forward-block-ends-well-on-a-cleaned-member.md). Another showed it. It is open.
- **How it shows:** A member's file is deleted during a `hold`, which exits with 0. The cluster fails at its next routine check.
- **Cause:** Only a release that pauses the cluster checks the seals.
- **Script:** `reproducers/open/hold-of-a-running-cluster-ends-well-on-a-cleaned-member.sh`.
- **Considered, and not tried:** A check at each release would stop all parts and look at every folder. Such checks at the end of each connection [stalled clusters](closing-connections-stalls-a-cluster-with-many-folders.md).
