# A recovery deleted a TPM's state

Found by an independent test of clients, with libvirt 9 and 11.

**How it showed.** A recovery whose start failed left no state on the volume. So did a host that came back and forgot a VM that was by then running elsewhere.
And a VM whose state was on its dead host's own disk was started with a blank TPM.

**Cause.** libvirt deletes the state with the domain, unless it is told to keep it. A recovery starts a transient domain, and the restarter undefines one.

**Fix.** The transient domain has `persistent_state='yes'`, and `undefine` has `--keep-tpm`, in the guide too. Refusals advise `define` in place of `create`.
A recovery refuses a VM unless it finds its TPM's state on a volume.
The same test found that `atsfs:resume` left a domain's swtpm suspended. The hook now resumes it too.

**Cost.** A VM with a TPM in libvirt's default place is no longer restarted by itself.

**Test.** `tests/guests/test_recovered_tpms.py` and `tests/filesystem/test_resumed_tpm.py`.
