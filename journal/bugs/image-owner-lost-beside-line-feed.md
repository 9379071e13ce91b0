# An image's file lost its owner beside a line feed

- **Found by:** The tester of users' reports, which was a model.
- **How it showed:** A file became root's, and a link's target was cut.
- **Cause:** The tar crate splits extended headers at line feeds.
- **Fix:** Layers are parsed with the `tar-core` crate, which reads records by their lengths and knows all four forms of sparse file. The code that
  watched the old crate's reads for capabilities is gone.
- **Test:** `archives::a_line_feed_in_an_extended_header_hides_none_of_its_records`.
- **Cost:** One more dependency. Hosts unpack each image once more. Speed was not measured.
