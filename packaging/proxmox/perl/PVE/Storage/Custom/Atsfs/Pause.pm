# Proxmox lets a guest run on between saving its memory and snapshotting its disks. After a rollback
# the disks would be ahead of the memory, so the guest is paused for both.
package PVE::Storage::Custom::Atsfs::Pause;

use v5.36;

use Time::HiRes ();

use PVE::Storage::Custom::Atsfs::Vm ();

my $UNLIMITED_BANDWIDTH = 1 << 40;

my %paused_by_this_task;

my sub ask(@command) { return PVE::Storage::Custom::Atsfs::Vm::ask_qemu(@command) }

sub is_running($vmid) {
    return PVE::Storage::Custom::Atsfs::Vm::process($vmid) && ask($vmid, 'query-status')->{running};
}

sub begin($vmid) {
    return if !is_running($vmid);
    ask($vmid, 'stop');
    $paused_by_this_task{$vmid} = 1;
    return;
}

# A guest that was saved while paused is left in 'finish-migrate', where QEMU refuses 'cont'. Only
# the end of a migration leads out of that state.
my sub migrate_to_nowhere($vmid) {
    ask($vmid, 'migrate-set-parameters', 'max-bandwidth' => $UNLIMITED_BANDWIDTH);
    ask($vmid, 'migrate', uri => 'exec:cat >/dev/null');
    Time::HiRes::sleep(0.05) while ask($vmid, 'query-migrate')->{status} !~ /^(?:completed|failed|cancelled)$/;
    return;
}

sub end($vmid) {
    return if !delete $paused_by_this_task{$vmid};
    migrate_to_nowhere($vmid);
    for (1 .. 200) {    # the state follows the migration's a moment later
        last if ask($vmid, 'query-status')->{status} ne 'finish-migrate';
        Time::HiRes::sleep(0.05);
    }
    ask($vmid, 'cont');
    return;
}

1;
