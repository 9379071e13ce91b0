# A driver's fault can be refused in a very large cluster

- **Found by:** A tester, a model.
- **How it shows:** In a cluster of over 1,024 members, a driver that shuts a table down has its next fault refused ("too many are waiting"), so a correct system FAILs.
- **Cause:** In crates/host/agent/src/part/books/stops.rs:13 (read). MAX_UNANSWERED = 1024 dates from 250 members, and counts every stop of the shard, such as other members' exits. hearing.rs:232 then refuses the driver's only request. The count is for each host, so the verdict depends on the placement too.
- **Why it is open:** No fix has been tried yet. The tester suggested this: a member's request must not be refused for what other members have asked or done: bound it for each member. hearing.rs:92 has the same test for `/run/lockstep/exec`, and there drops the batch of messages: a command in a healthy member was cut after 671 of 5,000 lines, with "db is off, or lost power" and exit code 255 (seen once with 1,100 members, and not with 400).
- **Test:** [its reproducer](../../reproducers/open/drivers-fault-is-refused-in-a-large-cluster.sh).
