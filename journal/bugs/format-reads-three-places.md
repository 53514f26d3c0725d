# `format` takes a LUN for blank if three places are

I9 was broken. Fixed for thin arrays. Found by a tester of the operator's tools, who compared the documents with the programs.

**How it showed.** Data that lies only in the fifth MiB does not keep `format` off.

**Cause.** It reads the first and the last MiB, and the window that the checks use.

**Fix.** It asks a thin array what is mapped, and reads the first 16 MiB of that. Beyond those, and on any other LUN beyond the first 17 MiB,
it reads 8 KiB at 256 even steps. Only reading all of it tells a blank thick LUN from one with a single sector of data, and 200 TiB take over two days at 1 GiB/s.

**Test.** `test_format_refuses_a_lun_with_data_anywhere`.

**Cost.** 18 MiB of reads on a thick LUN. At first it was 80, which took an emulated host over two minutes on a busy machine. A blank thin one of 200 TiB takes 204,800 commands if the array speaks for a GiB at a time, as our SAN does.
They are sent 32 at once: one after another, they kept a format going for over 200 s at a latency of 2 ms.
