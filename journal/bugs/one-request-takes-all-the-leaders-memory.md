# One request took all the leader's memory

- **Found by:** A tester of what one caller can do to a shared farm, which was a model.
- **How it showed:** A fault line of 16 MiB took over 1 GiB, and an overlong name in a saved cluster was held whole.
- **Cause:** Neither had a bound before it was parsed.
- **Mended:** A fault line has 256 KiB, whoever sends it. An entry's header has 1 MiB, and is refused by its stated length. A team's large JSON bodies share 256 MiB, and the rest wait at their senders.
- **Left:** One submission of 256 MiB still takes several times that while it is parsed.
- **Test:** `bad_uploads::a_sparse_recording_an_endless_name_and_a_long_fault_take_little_memory`, `an_overlong_header_is_refused_before_it_is_read`, `a_teams_large_bodies_wait_for_its_own_and_for_no_others`.
