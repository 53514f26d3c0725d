# Whole hosts: one package, a late array, and a guide that is run

**Result.** One package installs on Debian 12 and 13, and sets up its libvirt hook under AppArmor. After a power cut VMs come back with no operator, however late
the array is. A test runs every command of docs/guide.md on two emulated Debian 13 hosts.

A new user, following the old documents in an emulated host, lost VMs to everything around the filesystem.

## One package

The two releases name three of our libraries differently: fmt, spdlog and libfuse.

| Option | |
|---|---|
| A package for each release | The test would compile the product once more in a Debian 13 root, with no cache, beside tests that keep heartbeats. |
| Link them statically | Debian has no static fmt or spdlog, and their header-only forms would be compiled in nearly every file. |
| **Copy Debian's three into /usr/lib/atsfs** | Seven lines of `build-package`. Their security updates reach a host only with a new package. OpenSSL stays the host's. |

The package's version held the commit's name, so apt took half of all upgrades for downgrades. It now has the build's time first.

## The hook

AppArmor lets libvirtd run `/etc/libvirt/hooks/**` and `/usr/sbin/*`, and judges a link by its target. A copy in /etc would be a conffile, stay behind after a
removal, and run under libvirtd's own profile. So the hook is in /usr/sbin, and the package owns the link.

## A late array

Three things each tried once, and gave up.

- open-iscsi gives a portal up after two minutes, and holds the boot until then. The guide has it log in in the background, with no practical limit.
- The unit failed at once, which let libvirt start. Waiting for ever would keep the VMs of every other volume down for one dead LUN. So libvirt waits a minute.
  At first that was the unit's first attempt, but the attempts of two missing volumes overlap, and the test found libvirt waiting for good. `atsfs-wait@` now keeps the time.
- libvirt autostarts once in a boot. `atsfs-autostart@` does it again when a volume first mounts. Waiting in the hook would have blocked libvirt as a whole.

A mount also returned as soon as its last life was being fenced, and not when that was recovered. It now waits for the recovery. And an export waited ten seconds for its
image, less than the grace; it now goes on while the holder is silent. Raising `--wait` would have made every rightful refusal slow, and been wrong again for a longer grace.

## QEMU 11

It failed three tests, all of a switchover while the export is disconnected. That is no defect of ours. QEMU 7.2 reports success then, though it has not
stopped the rings, and we must refuse its target. QEMU 11 fails the migration ("Failed to stop the VM"), and the source goes on once the daemon is back, with every block right. The tests now
expect that of it. The other 124 tests of migrations and restarts that were run passed with 11.1.4. CI runs those on 7.2 only.

## The test's time

Linux as the inner guest would run under two emulators, so the guest is a boot sector that counts on its disk. On a machine with six times as much work as cores, a host
took 117 s to boot, and 30 s after three changes made together: `norandmaps`, so that the emulator can reuse translated libraries; no gettys and the like; and a session of its own for each QEMU.

The hosts run on the QEMU of their own Debian 13 root. With 7.2 and three processors, two of five runs lost a host to an oops at an instruction that its kernel was patching.
The whole test, with the making of its root, took 18 minutes on 32 cores at a load of 150 to 220. It has not been timed on a machine that runs only the tests.
