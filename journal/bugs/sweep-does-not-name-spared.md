# A sweep or a search did not name `spared`

- **Found by:** A tester, a model, with Redis and a shared folder of logs.
- **How it showed:** All six branches of a sweep of `restart` were `untried`, and the error said to check the sweep's `processes`. A search passed with 20 of 21 branches missing their fault, and gave no reason.
- **Cause:** A drawn fault's reason leaves out its advice, which is usually to change the fault. A search prints no branch's reason.
- **Fix:** The advice on a shared volume stays. A search begins with a notice for each service that has a shared mount which is not spared.
- **Test:** `compose::declared::sweeps_and_searches_name_the_key_for_a_shared_log`.
