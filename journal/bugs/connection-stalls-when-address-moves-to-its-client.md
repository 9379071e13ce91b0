# A connection stalled when its address moved to or from its client

- **Found by:** The tester of the network, which was a model.
- **How it showed:** The client hung for 929 s, where Linux resets it at once.
- **Cause:** A connection kept whether its peer was local or remote at `connect`.
- **Fix:** That is worked out for each step and each segment.
- **Test:** `a_connection_follows_an_address_to_or_from_its_own_member` in `netfilter.rs`.
- **Cost:** Two more passes over the addresses for each segment; not measured.
