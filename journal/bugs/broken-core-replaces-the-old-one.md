# A `core` that broke off destroyed the old file

- **Found by:** The reviewer of the code, which was a model.
- **How it showed:** It was read, and then shown by the test.
- **Cause:** The file was emptied before the download.
- **Fix:** It is written beside its place, and renamed once it is whole.
- **Test:** `streams::a_core_that_breaks_off_leaves_the_old_one`, end to end.
- **Cost:** A core is now readable by its owner alone, as Linux's are.
