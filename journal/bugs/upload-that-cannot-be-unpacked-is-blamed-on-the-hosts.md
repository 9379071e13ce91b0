# An upload that could not be unpacked was blamed on the hosts

- **Found by:** A tester of what one caller can do to a shared farm, which was a model.
- **How it showed:** With a path of 4,090 bytes in a folder of `files`, `run` tried for minutes, and each attempt emptied the agent's cache.
- **Cause:** Every error of unpacking was `Internal`, and the cache took that for a full disk.
- **Mended:** What the reader refuses, or Linux refuses of a name or a link, is bad input, once the download has matched its digest. Only a full disk or quota empties the cache.
- **Not chosen:** Images blame all errors but a few on the archive. That would blame an upload for a folder that a cleaner deleted meanwhile, so here the list is of the archive's faults.
- **Test:** `bad_uploads::an_upload_that_cannot_be_unpacked_in_its_folder_is_bad_input_and_costs_nobodys_cache`.
