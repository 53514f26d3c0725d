package PVE::Storage;

use v5.36;

sub config() {
    return { ids => { vms => $main::TASK->{storage} } };
}

1;
