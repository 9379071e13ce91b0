# One large batch stopped an etcd farm for good

**Found by** a tester of the operator's tools, a model.

**How it showed.** After a submission of 250,000 episodes of one name, every leader ended with `request is too large`.

**Cause.** The batch's record listed each namesake, and passed etcd's 1.5 MiB. It was in the log by then, so each leader had to replay it.

**Fix.** Namesakes are a bitmap, of 171 KiB at most. An ended cluster with over 5,000 uploads lists none, which keeps all uploads as a store of format 3 does. Any change over 1,400 KiB ends the term before it is logged.

**Test.** `a_batchs_record_does_not_grow_with_episodes_of_one_name` and `a_change_that_etcd_would_refuse_stays_out_of_the_log`. The uploads' bound has none.

**Cost.** A field in the record. A log that 8d9fc9c has already spoilt so still needs a higher `--max-request-bytes` until that batch has gone.
