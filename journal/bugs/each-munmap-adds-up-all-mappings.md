# Each `munmap` added up all of a process's mappings

- **Found by:** A model that ran `host_faults::what_a_program_brings_on_itself_is_still_its_own_to_handle`, which took 125 s and not 2. No release had it.
- **Cause:** `VmPeak` is brought up to date at each release, by a sum over all runs of addresses.
- **Fix:** The total is kept as regions come and go.
- **Test:** Only that test's time shows it.
