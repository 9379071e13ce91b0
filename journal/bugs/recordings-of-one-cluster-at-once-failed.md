# Recordings and saves of one cluster failed if they were asked for at once

- **Found by:** The model that was trying crowds of callers on each route.
- **How it showed:** Of 150 requests for a paused cluster's recording, 51 failed, and so did 13 of 150 saves.
- **Cause:** Each request wrote the recording again. Another's listing could include its draft, which was then gone, and `episode.json` was written over in place.
- **Mended:** Both are replaced by way of a draft that no archive lists, and an archive takes a file's length from the file that it has opened.
- **Test:** `stalled_callers::many_callers_save_and_record_one_cluster_at_once`.
