# The count of `on-failure:N` outlasted a boot

- **Found by:** A tester of Compose projects, a model.
- **How it showed:** A service that exits twice after each boot failed its episode after one `restart`, under `on-failure:3`. 9b1f49ad does the same.
- **Cause:** The count and the back-off were never reset. Docker's source resets both at each start that is not the policy's own, and never resets the count for a long run. Docker was not run.
- **Fix:** A fault that ends all of a member's processes resets both.
- **Test:** `a_faults_start_gives_a_policy_all_its_tries_again`.
- **Cost:** None.
