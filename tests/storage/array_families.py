"""Imitations of families of arrays: the habits that public sources give each, on the simulated array.

None was compared with a real one. docs/storage.md says which habits were read and which are recalled.
"""

from dataclasses import dataclass, field


@dataclass(frozen=True)
class Family:
    options: dict  # of San. With `strangers`, each host's own name is admitted and no other.
    faults: list[tuple[str, int]] = field(default_factory=list)  # from the start, each at a portal
    format_options: list[str] = field(default_factory=list)
    mount_options: list[str] = field(default_factory=list)


FAMILIES = {
    "dell_unity": Family(
        dict(vendor="DGC", product="VRAID", alua="announced", strangers="no-lun", placeholder=True),
        [("non-optimised", 2)]),
    "dell_me4": Family(
        dict(vendor="DellEMC", product="ME4", alua="announced", strangers="default-lun"), [("non-optimised", 2)]),
    "hpe_nimble": Family(dict(vendor="Nimble", product="Server", alua="announced"), [("standby", 1)]),
    "ibm_flashsystem": Family(
        dict(vendor="IBM", product="2145", alua="announced", strangers="refuse", max_sessions_of_a_name=4),
        [("non-optimised", 2)], mount_options=["--sessions", "2"]),
    "netapp_ontap": Family(
        dict(vendor="NETAPP", product="LUN C-Mode", alua="announced", strangers="no-lun", no_fua=True,
             max_registrations=182), [("non-optimised", 2)]),
    "qnap": Family(dict(vendor="QNAP", product="iSCSI Storage", rejects_over="512K", reservations="name",
                        lio_preemption=True)),
    "truenas_scale": Family(
        dict(vendor="TrueNAS", product="iSCSI Disk", login_wait="commands", old_session_lingers="20ms",
             key_handover="35ms", vague_resets=True),
        format_options=["--fencing", "timed", "--max-io-delay", "2s", "--new-lun"]),
}
