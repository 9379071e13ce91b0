# `rm` gave up when its controller died

- **Found by:** A model, which killed the leader of two controllers during an `rm` of 80 clusters. It printed 39 ids and exited with 3. `start --until`, `wait` and `logs --follow` came through a kill and a stall whole.
- **Cause:** A removal was sent only once, since a second would be told that there is no such cluster.
- **Fix:** It is sent again, and that answer to a later try is a success.
- **Test:** `late_requests::a_fork_or_a_removal_whose_reply_is_lost_is_sent_again_and_counts_once`.
- **Cost:** During a change of leader, `rm` of an id that never existed can exit 0.
