# A sparse upload took all an agent's memory

- **Found by:** A tester of what one caller can do to a shared farm, which was a model.
- **How it showed:** A recording of 10 kB, made by `tar --sparse`, took 1 GiB.
- **Cause:** A recording was read whole before its first line was looked at, and nothing bounded holes.
- **Mended:** The first line, then the checksum as a stream, then the host's free memory are checked before it is read. An upload may have 32 GiB of holes. The leader never fills in those of a saved cluster.
- **Cost:** A recording is read twice; not measured.
- **Not chosen:** Refusing sparse entries would break callers whose `tar` makes them.
- **Left:** The room asked for is four times the file. A recording that is made to decode to more, with a right checksum, can take more.
- **Test:** `bad_uploads::a_sparse_recording_an_endless_name_and_a_long_fault_take_little_memory`, `each_limit_holds_to_its_last_unit`.
