# IPv6's forwarding of all links missed the default

- **Found by:** A model that tried a dual-stack kubeadm, whose preflight check reads `default/forwarding`.
- **Cause:** The switch for all links was kept apart from the other scopes' values.
- **Fix:** It is a setting like the others. Three more differences were mended with it: IPv6's `default` never changes a link that exists, IPv4's `all/forwarding` does nothing unless its value changes, and it then sets `accept_redirects`.
- **Test:** `ns_link_settings.c`, which Linux judges under QEMU.
