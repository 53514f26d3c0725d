# A UEFI guest on a socket could not load a file of over 31.5 MiB

Broken: booting from a socket export. Fixed. Found by a comparison of the code with OVMF's driver.

**How it showed.** OVMF loaded a program of 24 MiB, and failed to load one of 40 MiB.

**Cause.** A request was failed if it exceeded the segments that the disk states. Those limits bind only a driver that accepts them. OVMF's does not, and sends up to 1 GiB in one descriptor.

**Fix.** A request may have 1 GiB. It is copied in pieces, as before, so it takes no more memory.

**Test.** `tests/guests/test_large_requests.py` sends such requests.

**Cost.** None.
