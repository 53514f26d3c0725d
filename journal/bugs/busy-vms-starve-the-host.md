# Busy VMs starved their host's own work

Found by the test of the guide, whose story took over its 1,500 s, and by an independent reader.

**How it showed.** Two VMs that spun while their requests waited took two thirds of an emulated host's only processor. A restart of the daemons took 70 s.

**Cause.** The unit's `Nice=-10` counts only within its own cgroup, and `machine.slice` weighs as much as all services together. The [proxies](../tenants-apart.md) have probably made those waits longer.

**Fix.** The guide has the operator lower that slice's weight.

**What failed.** At first only the test's set-up did that. The reader refused it, since the test would then have had a protection that no operator has.

**Cost.** A host's services and logins can now take processors from its VMs, and from their ring proxies.

**Test.** `test_an_operator_follows_the_guide`, with its limits unchanged.
