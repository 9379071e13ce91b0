# A folder's sockets and devices were left out with no word

- **Found by:** A tester, which was a model, as a lead.
- **How it showed:** A member lacked them, and only the manual said why.
- **Cause:** An upload cannot carry them, and packing passed over them.
- **Fix:** `run`, `start` and the searching commands print a notice, unless they print JSON. A root folder's `/dev` does not count, since each boot makes its own.
- **Test:** `images::a_socket_that_is_left_out_of_a_folder_is_named`.
- **Cost:** None.
- **Tried, and left:** The report lacks that notice, since the farm never hears of those files.
