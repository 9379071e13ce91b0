# 30,000 entries of `files` were not submitted within 30 s

- **Found by:** A tester of what one caller can do to a shared farm, which was a model.
- **How it showed:** It was seen once, and had no script.
- **Cause:** For each entry, the client compared every other's path with it, twice.
- **Mended:** It looks them up in a sorted set.
- **Test:** `each_of_very_many_entries_knows_those_inside_it`, with 200,000.
