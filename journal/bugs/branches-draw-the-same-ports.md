# Every branch drew the same ports

- **Found by:** A model that read the code for leads.
- **How it showed:** Branches had the same ephemeral ports and sequence numbers, and rules that drop a share dropped the same packets.
- **Cause:** The stacks and filters have generators of their own, which were seeded only at boot.
- **Fix:** A branch seeds them anew.
- **Test:** `branches_draw_their_own_ports` in `network.rs`.
- **Cost:** None.
