# How a restarted daemon knows that its predecessor is dead

**Result.** A daemon's identity is made from the very lock that it holds, so an equal identity proves that the last daemon has
ended. It then recovers that life at once, and any mistake only makes it wait. This holds.

**The problem.** A daemon that restarts should recover its own last life at once, not after a stale
window: guests on an export are paused meanwhile. To skip the wait it needs proof that this life has
ended. A false proof evicts a healthy host. Worse, the path identity follows from the same id, so
merely logging in ends the other daemon's sessions. The proof must therefore come before any login,
when the daemon does not yet know the volume's id.

**Options**, reasoned and not measured:

1. `/etc/machine-id`, and a lock named after the volume. Cloned machines share the id, and so do
   containers that do not share `/run`. Naming the volume takes a login.
2. The same, with a lock named after the URL. Two spellings of one LUN are then two locks under one
   id, and the second daemon evicts the first.
3. **Make the id out of the lock.** The lock file holds a random token. The id is a hash of the
   token, the boot id, and the file's device and inode. Equal ids then mean the very same lock, and
   holding it means that its last holder has gone.

We chose 3. Each way of getting it wrong (another URL, another run directory, a clone, a wiped
`/run`) yields a different id, and a different id is only slow: the daemon counts as another machine
with the same name, which is refused while the first one beats.
`tests/filesystem/test_daemon_life.py` tries the same machine, another, and a copied lock file.

**The cost** is that a reboot changes the id, so a rebooted host's old images stay busy for one stale
window. A reboot usually takes longer than that anyway.
