# `last-mark` lay outside every folder

- **Found by:** The load of the tester of the farm's record, a model.
- **How it showed:** Its checker, which sorts a bucket's objects by folder, crashed on that one. No object of 82a61bc lies at the top.
- **Fix:** It is `marks/last`. The former name is weighed as before, and is deleted once the new one is written.
- **Tests:** `a_last_mark_under_its_former_name_counts_and_is_replaced`, and `a_folder_on_another_mount_is_the_farms_unless_it_is_an_old_copy` under both names. That load then ran unchanged for 40 s on etcd and S3, and broke no rule.
- **Cost:** One more read in each term. A build that knows only the former name goes on without that guard.
- **Rejected:** `v1/`, which a restore sets back, and `log/`, which is deleted in just the restore that needs this mark.
