# A truthy condition from Python's SDK ended the run

- **Found by:** The tester of the clients and connectors, a model.
- **How it showed:** `always("node1", …)` made a correct run `incomplete`.
- **Cause:** The SDK passes the value on, and only a Boolean could be read.
- **Fix:** A process that has greeted as that SDK is read by Python's rules of truth.
- **Test:** `only_pythons_sdk_may_give_any_value_as_a_condition`.
- **Cost:** None.
- **What failed, or was rejected:** To read every line so would pass a script's `"false"`.
