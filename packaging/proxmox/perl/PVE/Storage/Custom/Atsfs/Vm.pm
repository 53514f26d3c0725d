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

# For each attached volume, who writes it: 'qemu', 'swtpm' or 'nobody'.
sub writers($config) {
    my %writers;
    for my $key (grep { /^(?:ide|sata|scsi|virtio|efidisk|tpmstate)\d+$/ } keys %$config) {
        my %drive = map { /=/ ? split(/=/, $_, 2) : (file => $_) } split /,/, $config->{$key};
        my $is_only_read = ($drive{media} // q{}) eq 'cdrom'
            || grep { ($_ // q{}) =~ /^(?:1|on|yes|true)$/i } @drive{qw(ro snapshot)};
        $writers{ $drive{file} // $drive{volume} } =
            $is_only_read ? 'nobody' : $key =~ /^tpm/ ? 'swtpm' : 'qemu';
    }
    return \%writers;
}

1;
