# `format` takes a LUN for blank if three places are

I9 is broken. Open. Found by a tester of the operator's tools, who compared the documents with the programs.

**How it showed.** Data that lies only in the fifth MiB does not keep `format` off.

**Cause.** It reads the first and the last MiB, and the window that the checks use.

**Fix.** None was tried. Only reading all of it tells a blank LUN from one with a single sector of data, and 200 TiB take
over two days at 1 GiB/s. Asking a thin array what is mapped would cover some LUNs.

**Test.** `test_format_refuses_a_lun_with_data_anywhere`, which is expected to fail.

**Attacks.** None: there is no fix to attack.
