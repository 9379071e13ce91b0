# A removed subfolder of a private mount was not made again

- **Found by:** A tester of Compose projects, a model.
- **How it showed:** A service emptied `./data`, and after a `restart` could not mount `./data/logs`. 9b1f49ad does the same. Docker was not run.
- **Cause:** A private volume's parts were made only with a new disk.
- **Fix:** A mount says whether its source may be made, and each start then makes it if it is missing.
- **Test:** `a_start_makes_a_removed_path_of_a_private_volume_again_if_docker_would`.
- **Cost:** Episodes have a new field, `remakes_subpath`.
- **What failed, or was rejected:** d6520733 had each mount make its missing part, and was undone. A tester that was a model showed a false pass in it: a removed `subpath`, or a source with `create_host_path: false`, was made again too, where by its manual Docker refuses the start.
