# A cluster with millions of warps could not move

- **Found by:** A tester of other models' fixes, which was a model.
- **How it showed:** After 16 hours of a 10 ms timer, a drain failed the cluster at its deadline, though another host had room.
- **Cause:** The whole warp log went as one chunk, and so as one WebSocket message, which was over the controller's limit.
- **Fix:** An agent cuts every chunk of every stream of files into frames of at most 1 MiB.
- **Test:** `node::streams::tests::a_chunk_that_is_too_long_for_a_frame_arrives_whole_in_several` covers the cutting. Only the tester's script has the whole move.
- **Cost:** None that should show.
