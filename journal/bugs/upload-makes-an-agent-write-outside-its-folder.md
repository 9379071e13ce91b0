# An upload made an agent write outside its folder

- **Found by:** A tester of what one caller can do to a shared farm, which was a model.
- **How it showed:** An upload had `v1/up`, a link to `..`, and `v1/up/images`, a link to any folder of the host. The agent unpacked the upload's image there.
- **Cause:** The name only had to begin with `v1`, and the `tar` crate only kept entries within the folder above that, where the agent keeps unpacked images.
- **Mended:** [One unpacker](../one-archive-reader.md) checks that everything above an entry, or a hard link's target, is a real folder under `v1`.
- **Cost:** An archive that writes through a link which stays inside is refused too. No command makes one.
- **Not chosen:** Moving `images` elsewhere would have closed only this door.
- **Test:** `no_entries_change_anything_outside_their_top` draws 2,000 archives; `bad_uploads::an_upload_that_cannot_be_unpacked_in_its_folder_is_bad_input_and_costs_nobodys_cache`.
