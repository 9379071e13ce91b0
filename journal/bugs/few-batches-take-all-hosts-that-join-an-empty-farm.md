# A few batches took all the hosts that joined an empty farm

- **How it showed:** With 5,000 batches queued before 1,000 mocks joined, a new batch of one episode once waited 23 s, where the median was 29 ms.
- **Cause:** With no open host every batch stands aside, and only eight come back in each round. Those filled the farm, whatever the others' teams and priorities. Thousands then held nothing, and were ahead of any newcomer.
  A new leader begins with no open host too.
- **Fix:** All come back in the round in which the farm has an open host again.
- **Wrong guesses:** That the newcomer itself stood aside, and that it waited for one host.
- **Cost:** That one round looks at every batch. Batches that stand aside for other reasons still come back by eights.
- **Test:** `all_batches_that_waited_for_a_first_host_share_the_hosts_that_come`. Without the fix, 14 of 80 had all 80 places.
