# A guest's valid fault of over 4,096 bytes was refused

- **Found by:** The reviewer of the code, which was a model.
- **How it showed:** A partition that named 150 members got `EINVAL`.
- **Cause:** The file took a page at most, and the message to the agent was cut there too.
- **Fix:** A fault may have 256 KiB. C libraries write a long line in pieces, so a write of a page or more that ends inside brackets waits for its
  thread's next.
- **Test:** `result_folders::a_guest_may_ask_for_a_fault_of_several_pages`.
- **Cost:** None.
- **Later:** [Other cuts](fault-line-cut-by-stdio-is-refused.md) wait too.
- **Tried, and left:** A piece that ends just at a partition's last bracket is taken for the whole fault, and the rest is refused with a notice.
