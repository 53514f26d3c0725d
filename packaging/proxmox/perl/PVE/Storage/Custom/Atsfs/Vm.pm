# All that the plug-in learns from outside the storage API. Check it at each release of Proxmox VE.
package PVE::Storage::Custom::Atsfs::Vm;

use v5.36;

my $SECONDS_FOR_QEMU = 600;

sub source_node() {
    my ($node) = ($ENV{PVE_MIGRATED_FROM} // q{}) =~ /^([[:alnum:]][[:alnum:]-]*)$/;
    return $node;
}

# qemu-server loads the storage plug-ins, so its modules cannot be loaded with this one.
sub process($vmid) {
    require PVE::QemuServer::Helpers;
    return scalar PVE::QemuServer::Helpers::vm_running_locally($vmid);
}

sub ask_qemu($vmid, $command, %arguments) {
    require PVE::QemuServer::Monitor;
    return PVE::QemuServer::Monitor::mon_cmd($vmid, $command, %arguments, timeout => $SECONDS_FOR_QEMU);
}

# It is empty if the volume's owner is no VM of that node.
sub config($vmid, $node = undef) {
    require PVE::QemuConfig;
    return eval { PVE::QemuConfig->load_config($vmid, $node) } // {};
}

my sub drives($config) {
    my %drives;
    for my $key (grep { /^(?:ide|sata|scsi|virtio|efidisk|tpmstate)\d+$/ } keys %$config) {
        my %drive = map { /=/ ? split(/=/, $_, 2) : (file => $_) } split /,/, $config->{$key};
        $drives{ $drive{file} // $drive{volume} } = { %drive, key => $key };
    }
    return \%drives;
}

my sub is_on($value) { return scalar(($value // q{}) =~ /^(?:1|on|yes|true)$/i) }

# For each attached volume, who writes it: 'qemu', 'swtpm' or 'nobody'.
sub writers($config) {
    my %writers;
    my $drives = drives($config);
    for my $volid (keys %$drives) {
        my $drive = $drives->{$volid};
        my $is_only_read = ($drive->{media} // q{}) eq 'cdrom' || grep { is_on($_) } @$drive{qw(ro snapshot)};
        $writers{$volid} = $is_only_read ? 'nobody' : $drive->{key} =~ /^tpm/ ? 'swtpm' : 'qemu';
    }
    return \%writers;
}

# Whether any VM of the cluster has that volume, and is hibernated.
sub has_a_sleeper($volid) {
    require PVE::Cluster;
    my $vms = PVE::Cluster::get_vmlist()->{ids};
    for my $vmid (grep { $vms->{$_}{type} eq 'qemu' } keys %$vms) {
        my $config = config($vmid, $vms->{$vmid}{node});
        return 1 if $config->{vmstate} && writers($config)->{$volid};
    }
    return 0;
}

# The drive's name, if QEMU's main thread submits its writes. Proxmox's default mode is io_uring.
sub drive_without_a_thread($config, $volid) {
    my $drive = drives($config)->{$volid};
    return if !$drive || $drive->{key} =~ /^(?:efi|tpm)/ || ($drive->{aio} // q{}) eq 'threads';
    my $can_have_one = $drive->{key} =~ /^virtio/
        || ($drive->{key} =~ /^scsi/ && ($config->{scsihw} // q{}) eq 'virtio-scsi-single');
    return $can_have_one && is_on($drive->{iothread}) ? () : $drive->{key};
}

1;
