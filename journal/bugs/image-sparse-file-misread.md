# A sparse file in an image was garbled

- **Found by:** The tester of bad input and limits, which was a model.
- **How it showed:** The guest lacked the file, and had its raw form under `GNUSparseFile.N/`.
- **Cause:** The tar crate reads only GNU's old form.
- **Fix:** Layers are parsed with the `tar-core` crate, which reads records by their lengths and knows all four forms of sparse file. The code that
  watched the old crate's reads for capabilities is gone.
- **Test:** `archives::sparse_files_are_read_in_each_form_that_gnu_tar_writes`.
- **Cost:** One more dependency. Hosts unpack each image once more. Speed was not measured.
