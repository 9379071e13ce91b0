# `wait_for_log` gave half a line

**Found by** the tester of the clients, a model, at 8d9fc9c.

**How it showed.** A program whose output is buffered in blocks printed `leader is 12`, and `wait_for_log(r"leader is \d+")` gave a part of that.

**Cause.** A live cluster's logs end with what each stream has of its next line, with no mark.

**Fix.** `GET /logs?whole=true` leaves that out, and `wait_for_log` asks so. Only when its time is up, or the cluster has ended, does it look at unfinished lines too.

**Considered.** Never matching an unfinished line would have broken every wait for a prompt. Taking one that has stood for a step does not help, since half a buffered line stands as long.

**Test.** `test_half_a_line_matches_only_once_the_time_is_up`, which fails on 8d9fc9c. **Cost:** a wait for a prompt takes its whole `within`. The changelog says so.
