# A line was in neither `logs --since T` nor `logs --until T`

- **Found by:** The tester of the clients, a model.
- **How it showed:** `printf ready` at 0 s, and a line on standard error at 20 s. Both are stamped 20 s, but on a farm `--since 10s` gave only the second.
- **Cause:** `since_ns` went by a line's last write, which `wait_for_log` needs, while `--until` and a folder of results go by its stamp.
- **Fix:** `since_ns` goes by the stamp. `wait_for_log` asks for the other rule with `by_write`.
- **Tests:** `output::tests::a_time_splits_lines_by_their_stamps`, and `test_logs_go_by_a_lines_stamp_and_a_wait_by_its_last_write`.
- **Cost:** The query crosses the link, whose version is now 7. Filtering in the client would have spared that, but sent it every earlier line.
