# A healthy connection jumped to an address's old holder

- **Found by:** The tester of the network, which was a model.
- **How it showed:** It was reset after a multiple of 30 s.
- **Cause:** A member asked all others every 30 s, and the last answer won.
- **Fix:** An answer is no longer a claim. Another member's counts only if the known holder leaves the question open for a second. A TCP segment from the address confirms its holder.
- **Test:** `traffic_stays_with_a_holder_that_answers` in `netfilter.rs`.
- **Cost:** A member that missed a move finds the new holder a second later.
- **Not taken:** Asking only the known holder for 8 s, as Linux does. It makes a missed move last longer than the manual says.
