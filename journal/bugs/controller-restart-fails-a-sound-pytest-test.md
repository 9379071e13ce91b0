# A controller's restart failed a sound pytest test

- **Found by:** The tester of clients, which was a model.
- **How it showed:** Six kills failed 5 of 150 sound tests.
- **Cause:** Python tried a request twice, with no wait.
- **Fix:** Once the farm has answered, what is safe to repeat is repeated for 60 s. Forks are claimed, so a lost one is removed. A fault or a hold waits until its cluster answers, and is then sent once.
- **Test:** `test_shared_farms.py`, `test_calls_outlast_a_restart_of_the_controller`.
- **Cost:** A fork, a fault and a hold each take one more request. The first call to a farm that has gone for good takes 60 s.
- **Left as it was:** A fault whose reply is lost raises, and so does an `exec` that is cut.
