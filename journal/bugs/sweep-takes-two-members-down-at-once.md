# A sweep took two members down at once

**Found by** a model that tested verdicts. With `overlap = 1` and a server that takes 5 s to stop, a sound cluster lost its quorum.

**Cause.** A draw took a reboot to be over at once, and a shutdown at its undoing.

**Fix.** The run decides: a drawn fault is left out if a shutdown still fills the `overlap`. [The design](../members-lives.md#how-long-a-shutdown-lasts) has the options.

**Test.** `ledger::a_drawn_reboot_is_in_force_until_its_member_has_booted`.

**Cost.** Such a branch is untried, so a slow server needs a longer `gap`.
