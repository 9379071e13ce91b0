# A removed subfolder of a private mount was not made again

- **Found by:** A tester of Compose projects, a model.
- **How it showed:** A service emptied `./data`, and after a `restart` could not mount `./data/logs`. 9b1f49ad does the same. Docker was not run.
- **Cause:** A private volume's parts were made only with a new disk.
- **Fix:** A mount makes its part if that is missing.
- **Test:** `a_boot_makes_a_removed_part_of_a_private_volume_again`.
- **Cost:** None.
- **Not covered:** A restart by policy keeps the removed folder.
