# One large record locked out every host that ran its episode

- **Found by:** The tester of bad input and limits, which was a model.
- **How it showed:** With 250 members and 10,000 partitions, each agent lost its link for good.
- **Cause:** The record was one message of over 64 MiB. The controller dropped the link with no word, and each later `Hello` had the record again.
- **Fix:** A message of over 256 KiB is a parcel, which travels in an HTTP request of its own. The controller reads one only when a budget of 64 MiB
  has room, and keeps that room until the ending is stored. A cluster's parts share their room, so two spread clusters cannot wait for each other. A
  link that breaks is logged.
- **Test:** `farm_sizes::a_host_joins_again_with_ended_records_that_no_message_could_hold_together`, end to end.
- **Cost:** The link's protocol changes. Large endings are stored one or a few at a time. An agent still holds several copies of each large record,
  of which placement [counts one](placement-ignores-the-agents-own-memory.md).
- **Tried, and left:** A higher limit, or fragments on the link, would have held up everybody's calls and bounded no memory.
