# The libvirt hook refused `virsh migrate --offline`

A domain that was shut off could not be moved. **Fixed.** Found by the review of c8361e0.

**How it showed.** The hook said that no host held the image.

**Cause.** libvirt calls the hook alike for both kinds of migration, and a domain that is shut off has no mark.

**Fix.** For a domain with no mark, the hook notes its objection, and raises it when a QEMU with `-incoming` has started, before any memory is sent.

**Test.** `test_libvirt_migrates_the_definition_of_a_domain_that_is_shut_off`.

**Cost.** If the first start after such a move reverts to a snapshot with memory, it is refused once.

**Attacks.** A live migration, a managed save and a start under libvirt still work. The deferred objection was only read, not
attacked.
