# `exec` tore writes of less than `PIPE_BUF`

- **Found by:** A tester of the clients, which was a model.
- **How it showed:** Four processes under one `exec` wrote lines of 1,000 bytes. Dozens of 20,000 were mixed with others.
- **Cause:** A write sent as much as the channel's credit allowed and then slept, so another writer got in.
- **Fix:** A channel has room only with 4,096 bytes of credit or more, for a write and for `poll`.
- **Test:** `small_writes_of_a_commands_processes_stay_whole` in `streams.rs`. **Cost:** none known.
