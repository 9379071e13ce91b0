# An upload or output that fits no disk took four minutes to fail

- **Found by:** A model.
- **How it showed:** An upload took 243 s to fail, where 82a61bc took 3 s. Output took 249 s, and a sweep of it over 480 s.
- **Cause:** A disk that was full after a failure excused the episode, even if its own output was what filled it. Any failed download was the host's fault. Both got 30 attempts, up to 10 s apart.
- **Fix:** The agent tells [whose fault a full disk is](../full-disks.md). That page has the times.
- **Test:** `small_disks::what_fits_on_no_hosts_disk_gets_two_attempts`. Two more guard the other side, and passed before too:
  `what_is_too_large_for_one_disk_waits_for_a_host_that_has_a_larger_one` and `room_that_another_program_holds_for_a_while_costs_no_episode`.
