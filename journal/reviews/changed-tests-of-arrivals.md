# The tests that changed with arrivals' bases and TPMs

A second reader, who did not write these changes, compared each test with its earlier form. The verdicts are model-labelled. None of these changes touches the simulated array.

| Test | Change | Verdict |
|---|---|---|
| `test_known_holds.py` | The `base` case of an expected failure is now a plain test in `test_bases_of_arrivals.py`. | Stricter: it tries both hosts, with locks and without. |
| `test_stopped_socket_guests.py` | A `loadvm` that no daemon saw must now be refused. | Stricter. |
| `test_unreadable_drain.py` | Every copy is unreadable, and only "unknown" passes. | Stricter. |
| `saved_layouts.txt` | It lists two new fields of an export's record. | As strict. Both may be absent, and a guest under load went on from a record of 3b9bbe59. |
| `migration_hook` in `test_libvirt.py` | `prepare` gets the XML that `migrate` printed, as under libvirt. | As strict: the same refusal is required. |
| `test_leftover_definitions.py` | It expects the advice's new words. | As strict. |
| `test_a_variable_waits_for_room_on_the_array` | It reads the log through `log_text()`. | As strict. |
| `test_a_new_overlay_is_no_flash` | The write must now fail with "No space". QEMU makes the overlay. | Stricter, since it could pass with no write. An overlay from `qemu-img` is no longer tried. |
| `test_manual_length.py` | Nine pages may be longer, the changelog by 660 words. | Looser. It checks no behaviour. |
