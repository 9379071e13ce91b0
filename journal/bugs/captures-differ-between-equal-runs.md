# Captures of equal runs differed in order

- **Found by:** The tester of guests and replays, a model, which left no script.
- **How it showed:** Four members sent from one shared address at one instant. On one, two and four hosts they had one digest and three captures. From their own addresses they had one. We do not know that this was the tester's case.
- **Cause:** Packets of one instant were put in order by the end of their source address, and then by their hosts.
- **Fix:** A host's capture carries each sender's index, added to the packet's original length, and the joined one goes by that too. Older parts read as if all came from the first member.
- **Only argued:** To order such packets by their bytes would shuffle one sender's segments.
- **Test:** `replay::so_is_the_capture_of_members_that_send_from_one_address_at_one_time`.
- **Cost:** None.
