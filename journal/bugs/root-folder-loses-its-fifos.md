# A root folder lost its FIFOs

- **Found by:** The second tester of clients, which was a model, as a lead.
- **How it showed:** A guest on a temporary farm no longer saw them.
- **Cause:** Root folders are now packed before the run, and uploads left FIFOs out.
- **Fix:** Uploads carry them, so every kind of farm keeps them. One in the place of an OCI layout's file is refused, since it would block its reader.
- **Test:** `images::a_root_folder_keeps_its_fifos`.
- **Cost:** Such a folder has a new digest. Sockets and devices, which a temporary farm once showed too, stay out, as the manual says.
  The FIFOs in a folder of `files` were still dropped as the agent laid it out, until `images::a_folder_in_files_keeps_its_fifos`.
