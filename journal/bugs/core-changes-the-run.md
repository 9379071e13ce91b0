# `core` changed the run

- **Found by:** The tester of the clients, which was a model.
- **How it showed:** A program's resident size was 750 kB higher after a core had been saved.
- **Cause:** The dump read whole blocks of 64 KiB, and so mapped the untouched pages in them.
- **Fix:** A page of no file that is not resident is written as zeroes, unread.
- **Test:** `onlookers::`, whose members print their resident sizes.
- **Cost:** A host call for each page of a core. A page that the host has swapped out is saved as zeroes, as whole such blocks already were.
