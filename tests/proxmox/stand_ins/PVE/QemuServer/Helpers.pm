package PVE::QemuServer::Helpers;

use v5.36;

sub vm_running_locally($vmid) {
    my $vm = $main::TASK->{vms}{$vmid};
    return $vm && $vm->{node} eq $main::TASK->{node} ? $vm->{process} : undef;
}

1;
