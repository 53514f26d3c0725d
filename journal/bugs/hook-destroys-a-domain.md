# The libvirt hook destroyed a healthy domain

Broken: a domain is ended only if another host has taken its disk. Fixed. Found by the review of c8361e0.

**How it showed.** Another program had the domain's image open, and had lost a file of its own. The hook resumed the domain, and
then destroyed it.

**Cause.** It applied the answer about any process to the domain.

**Fix.** It heeds only what is said of the domain's own process. That is known by its birth, and not its id, which a
first fix tried: libvirt may run in a PID namespace.

**Test.** In `tests/filesystem/test_hostile_tenants.py`, `test_the_hook_does_not_destroy_a_domain_for_a_strangers_loss` sees
`virsh destroy` without the fix.

**Cost.** Before Linux 6.9, the hook ends a domain only if libvirt and the daemon share a PID namespace.

**Attacks.** Reading found no way to have a stranger's answer taken for the domain's. The test fails with the earlier hook.
Neither a kernel before 6.9 nor libvirt in a PID namespace was tried.
