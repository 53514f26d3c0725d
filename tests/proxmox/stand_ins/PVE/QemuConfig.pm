package PVE::QemuConfig;

use v5.36;

sub load_config($class, $vmid, $node) {
    my $vm = $main::TASK->{vms}{$vmid};
    die "that node has no VM $vmid\n" if !$vm || $vm->{node} ne ($node // $main::TASK->{node});
    return $vm->{config};
}

1;
