# What the simulated array speaks, and where it does not conform

SBC-3 with 512-byte sectors: READ and WRITE (6, 10, 12, 16; up to 32 MiB), SYNCHRONIZE CACHE, UNMAP
(4,095 descriptors), WRITE SAME (256 MiB), COMPARE AND WRITE (one sector), GET LBA STATUS, and all six
types of persistent reservation. Under Exclusive Access a stranger may not even MODE SENSE, as SPC-4
says. iSCSI has one connection in a session, error recovery level 0, 1 MiB PDUs and 2,048 commands
in flight. Each portal is a target port of its own, and needs its own registration.

It lacks REGISTER AND MOVE, ALL_TG_PT, RESERVE(6), MODE SELECT, VERIFY, EXTENDED COPY and SET TARGET PORT GROUPS.

`tests/san/` runs it against QEMU, the Linux kernel's initiator and libiscsi 1.19's `iscsi-test-cu`.
`test_san_conformance.py` lists the suites that must pass, and fails on any skip that it does not list.
Of the other tests that were tried, these do not pass:

| Test | Result | Why |
|---|---|---|
| ReportSupportedOpcodes.OneCommand | skips | It asks for INVALID FIELD IN CDB, and takes that for "not implemented". |
| WriteSame10.UnmapUntilEnd | fails | It sends 0xFF with the UNMAP bit and expects zeros. We write the pattern. |
| GetLBAStatus.UnmapSingle | fails | It asks about sector i+1, and expects an answer about i+8. |
| iSCSIResiduals, for writes | fails | We reject a WRITE that brings less data than its CDB names. |
| iSCSIdatasn | fails | We end the connection at a wrong DataSN, and one of its four cases then sees success. Not looked into. |

## Speed

Each session is one thread, so a fast host needs several. `bench/san/headroom.py` measures what it can serve one host,
and `bench/san/against_tgt.py` compares it with tgt. With many busy sessions it [adds more latency](san-latency.md)
than was asked for. [The journal](san-threads-and-files.md) has figures.
