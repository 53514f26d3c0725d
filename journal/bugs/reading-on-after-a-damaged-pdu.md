# A second thread read on after a damaged PDU

The daemon aborted. Fixed. Found by a tester, who flipped bits on the wire.

**Cause.** A thread that met an error gave up the receivers' lock before it closed the connection. Another could receive in between.
The damaged PDU was still first in the buffer, which then overflowed. After other errors it would have parsed on past PDUs that had been dropped.

**Fix.** The failure is noted under the lock, and nobody receives after it.

**Test.** None is directed at it, since the gap is a few instructions with no seam. It showed in one of two runs of 50 s.
