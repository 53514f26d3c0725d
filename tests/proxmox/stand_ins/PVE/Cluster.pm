package PVE::Cluster;

use v5.36;

sub get_vmlist() {
    my $vms = $main::TASK->{vms};
    return { ids => { map { $_ => { type => 'qemu', node => $vms->{$_}{node} } } keys %$vms } };
}

1;
