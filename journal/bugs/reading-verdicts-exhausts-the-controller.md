# Reading large verdicts exhausted the controller's memory

- **Found by:** The tester of bad input and limits, which was a model.
- **How it showed:** One `GET` of 1,000 verdicts with 10,000 assertions each killed a controller with 3 GB.
- **Cause:** A reading loaded and encoded 1,000 reports before it sent one.
- **Fix:** A reading ends at 16 MiB, and only reports of up to 256 KiB are read ahead. At most three large objects are decoded at once, and a reply of
  over 4 MiB waits for its reader in a temporary file. The reproducer's controller peaked at 103 MiB.
- **Test:** `farm_sizes::large_verdicts_are_read_a_few_at_a_time`, end to end.
- **Cost:** Large reports are read one after another, and their first 256 KiB twice. Not measured.
- **Elsewhere:** The list of clusters had the same fault, and is now sorted in such a file.
