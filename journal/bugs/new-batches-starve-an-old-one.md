# A stream of new batches starved an old one

- **Found by:** A model that read [the fix for small batches](small-batch-starves-behind-more-batches-than-places.md), which brought it.
- **How it showed:** While 20 batches of one episode were always waiting, an older batch got one place in 60, its first.
- **Cause:** A batch that had never been served went before all that had.
- **Fix:** A batch counts as served when it comes, so it joins the end of the line.
- **Test:** `a_stream_of_new_batches_does_not_starve_an_old_one`. With 8 new batches, and counting the first places too, it passed without the fix.
- **Cost:** A new batch may wait for one turn of each other batch that holds no place.
