# The storage type 'atsfs' of Proxmox VE. See docs/proxmox.md.
package PVE::Storage::Custom::AtsfsPlugin;

use v5.36;
use parent qw(PVE::Storage::DirPlugin);

use Cwd qw(realpath);
use File::Basename qw(dirname);
use File::Path qw(make_path);
use JSON qw(decode_json);
use List::Util qw(any);
use POSIX qw(ceil);
use Time::HiRes ();

use PVE::ProcFSTools ();
use PVE::Storage::Custom::Atsfs::Commands qw(atsfs attribute files_below set_attribute);
use PVE::Storage::Custom::Atsfs::Exports ();
use PVE::Storage::Custom::Atsfs::Pause ();
use PVE::Storage::Custom::Atsfs::Streams ();
use PVE::Storage::Custom::Atsfs::Tickets ();
use PVE::Storage::Custom::Atsfs::Vm ();

# No snapshot of Proxmox's own can have these names.
my $TEMPLATE_SNAPSHOT = '__base__';
my $PROBING_SNAPSHOT = '__probe__';
my $REWRITABLE = 'user.atsfs.rewritable';
my $MEDIUM = 'user.atsfs.medium';
my $SECONDS_FOR_A_RELEASE = 10;
my $BYTES_PER_STAT_BLOCK = 512;

my %allocated_by_this_task;

my sub is_image($volname) { return scalar $volname =~ m{^\d+/} }
my sub is_template($volname) { return scalar $volname =~ m{^\d+/base-[^/]+$} }
my sub is_iso($volname) { return scalar $volname =~ m{^iso/} }
my sub may_be_an_overlay($volname) { return scalar $volname !~ /[.]raw$/ }
my sub is_cloud_init($volname) { return scalar $volname =~ m{^\d+/vm-\d+-cloudinit[.]} }
my sub is_saved_memory($volname) { return scalar $volname =~ m{^\d+/vm-\d+-state-} }

my sub is_disk($volname) {
    return is_image($volname) && !is_template($volname) && !is_cloud_init($volname) && !is_saved_memory($volname);
}

my sub is_mounted($scfg) {
    my $path = realpath($scfg->{path}) // $scfg->{path};
    return any { $_->[1] eq $path && $_->[2] eq 'fuse.atsfs' } PVE::ProcFSTools::parse_proc_mounts()->@*;
}

# The storage

sub api { return 17 }
sub type { return 'atsfs' }
sub properties { return {} }

sub options {
    my @optional = qw(bwlimit content disable max-protected-backups nodes prune-backups shared);
    return { path => { fixed => 1 }, map { $_ => { optional => 1 } } @optional };
}

sub plugindata {
    my @content = qw(images vm-vol vm-state iso vztmpl backup snippets import none);
    return {
        content => [+{ map { $_ => 1 } @content }, { images => 1 }],
        format => [{ raw => 1 }, 'raw'],
        'hidden-properties' => { shared => 1 },
        'sensitive-properties' => {},
    };
}

sub check_config($class, $storeid, $config, $create, @rest) {
    my $checked = $class->SUPER::check_config($storeid, $config, $create, @rest);
    $checked->{shared} = 1;
    return $checked;
}

sub activate_storage($class, $storeid, $scfg, @rest) {
    die "no atsfs volume is mounted at '$scfg->{path}'\n" if !is_mounted($scfg);
    return $class->SUPER::activate_storage($storeid, $scfg, @rest);
}

sub status($class, $storeid, $scfg, @rest) {
    return if !is_mounted($scfg);
    return $class->SUPER::status($storeid, $scfg, @rest);
}

# Images

sub filesystem_path($class, $scfg, $volname, $snapname = undef) {
    my ($path, @rest) = $class->SUPER::filesystem_path($scfg, $volname);
    $path .= "\@$snapname" if $snapname;
    return wantarray ? ($path, @rest) : $path;
}

my sub files_of_one_vm($directory) {
    opendir my $entries, $directory or return $!{ENOENT} ? () : die "cannot list '$directory': $!\n";
    my @files;
    for my $path (map { "$directory/$_" } sort grep { !/^[.]/ } readdir $entries) {
        my ($size, $blocks) = (stat $path)[7, 12];
        die "cannot reach '$path': $!\n" if !defined $size && !$!{ENOENT};
        next if !defined $size;
        push @files, { path => $path, size_bytes => $size, allocated_bytes => $blocks * $BYTES_PER_STAT_BLOCK };
    }
    return @files;
}

my sub files_of_all_vms($directory) {
    return if !-e $directory && $!{ENOENT};
    return files_below($directory);
}

sub list_images($class, $storeid, $scfg, $vmid = undef, $vollist = undef, @) {
    my $directory = $class->get_subdir($scfg, 'images');
    my %is_wanted = map { $_ => 1 } @{ $vollist // [] };
    my @images;
    for my $file ($vmid && !$vollist ? files_of_one_vm("$directory/$vmid") : files_of_all_vms($directory)) {
        my ($owner, $name, $format) = $file->{path} =~ m{/images/(\d+)/([^/\s]+[.](raw|qcow2))$} or next;
        my $volid = "$storeid:$owner/$name";
        next if $vollist && !$is_wanted{$volid};
        push @images, {
            volid => $volid,
            vmid => $owner,
            format => $format,
            size => $file->{size_bytes} // 0,
            used => $file->{allocated_bytes} // 0,
        };
    }
    return \@images;
}

sub alloc_image($class, $storeid, $scfg, @rest) {
    my $volname = $class->SUPER::alloc_image($storeid, { %$scfg, preallocation => 'off' }, @rest);
    $allocated_by_this_task{"$storeid:$volname"} = $$;
    return $volname;
}

my sub hosts_that_use($image) {
    my $listed = decode_json(atsfs('ls', $image, '--json'))->{files}[0];
    return ($listed->{holder} // (), ($listed->{readers} // [])->@*);
}

# The snapshots must go before the image, so whatever would keep the image must be found first.
my sub check_may_be_freed($image) {
    open my $file, '+<', $image or die "cannot delete '$image': $!\n";
    close $file;
    atsfs('handoff', $image, '--here', '--boot');
    my $deadline = time + $SECONDS_FOR_A_RELEASE;
    while (my @hosts = hosts_that_use($image)) {
        die "cannot delete '$image': it is in use on @hosts\n" if time > $deadline;
        Time::HiRes::sleep(0.1);
    }
    return;
}

sub free_image($class, $storeid, $scfg, $volname, $is_template = undef, $format = undef) {
    my $image = $class->filesystem_path($scfg, $volname);
    if (is_image($volname) && -e $image) {
        PVE::Storage::Custom::Atsfs::Exports::end($storeid, $image);
        check_may_be_freed($image);
        atsfs('snapshot', 'delete', '--all', $image);
    }
    my $is_immutable = 0;
    return $class->SUPER::free_image($storeid, $scfg, $volname, $is_immutable, $format);
}

sub rename_volume($class, $scfg, $storeid, $volname, @rest) {
    $class->deactivate_volume($storeid, $scfg, $volname);
    return $class->SUPER::rename_volume($scfg, $storeid, $volname, @rest);
}

sub volume_has_feature($class, $scfg, $feature, $storeid, $volname, $snapname = undef, @) {
    my @features =
          !is_image($volname) ? ()
        : $snapname ? (qw(snapshot clone), $volname =~ /[.]raw$/ ? 'copy' : ())
        : is_template($volname) ? qw(clone copy sparseinit)
        : qw(snapshot template copy sparseinit rename);
    return (any { $_ eq $feature } @features) ? 1 : 0;
}

# Snapshots, templates and clones

sub volume_qemu_snapshot_method { return 'storage' }

sub volume_snapshot($class, $scfg, $storeid, $volname, $snapname) {
    my (undef, $vmid) = $class->filesystem_path($scfg, $volname);
    die "a snapshot's memory must be on an atsfs storage too; set the VM's 'vmstatestorage' to '$storeid'\n"
        if PVE::Storage::Custom::Atsfs::Vm::config($vmid)->{snapshots}{$snapname}{vmstate}
        && PVE::Storage::Custom::Atsfs::Pause::is_running($vmid);
    atsfs('snapshot', 'create', scalar $class->filesystem_path($scfg, $volname, $snapname));
    PVE::Storage::Custom::Atsfs::Tickets::note_snapshot(scalar $class->filesystem_path($scfg, $volname), $snapname)
        if may_be_an_overlay($volname);
    return;
}

sub volume_snapshot_delete($class, $scfg, $storeid, $volname, $snapname, @) {
    atsfs('snapshot', 'delete', scalar $class->filesystem_path($scfg, $volname, $snapname));
    PVE::Storage::Custom::Atsfs::Tickets::forget_snapshot(scalar $class->filesystem_path($scfg, $volname), $snapname)
        if may_be_an_overlay($volname);
    return;
}

sub volume_rollback_is_possible($class, $scfg, $storeid, $volname, $snapname, @) {
    my $snapshot = $class->filesystem_path($scfg, $volname, $snapname);
    die "cannot roll back to '$snapshot': $!\n" if !-e $snapshot;
    return 1;
}

sub volume_snapshot_rollback($class, $scfg, $storeid, $volname, $snapname) {
    my $image = $class->filesystem_path($scfg, $volname);
    atsfs('snapshot', 'rollback', scalar $class->filesystem_path($scfg, $volname, $snapname));
    PVE::Storage::Custom::Atsfs::Tickets::note_rollback($image, $snapname);
    return;
}

sub create_base($class, $storeid, $scfg, $volname) {
    my $template = $volname =~ s{^(\d+)/vm-}{$1/base-}r;
    my ($old, $new) = map { scalar $class->filesystem_path($scfg, $_) } $volname, $template;
    die "cannot make a template of '$volname': '$new' exists\n" if -e $new;
    $class->deactivate_volume($storeid, $scfg, $volname);
    rename $old, $new or die "cannot rename '$old': $!\n";
    chmod oct 444, $new or die "cannot make '$new' read-only: $!\n";
    return $template;
}

# Root can write a template, as with virt-customize.
my sub renew_template_snapshot($image) {
    my ($base, $probe) = map { "$image\@$_" } $TEMPLATE_SNAPSHOT, $PROBING_SNAPSHOT;
    if (-e $base) {
        atsfs('snapshot', 'delete', $probe) if -e $probe;
        atsfs('snapshot', 'create', $probe);
        my $has_changed = decode_json(atsfs('diff', $base, $probe, '--json'))->@* || -s $base != -s $probe;
        atsfs('snapshot', 'delete', $probe);
        return if !$has_changed;
        atsfs('snapshot', 'delete', $base);
    }
    atsfs('snapshot', 'create', $base);
    return;
}

# The clone's name leaves its template out, because that may be deleted before it.
sub clone_image($class, $scfg, $storeid, $volname, $vmid, $snapname = undef) {
    die "only a template or a snapshot can have linked clones\n" if !$snapname && !is_template($volname);
    my $origin = $class->filesystem_path($scfg, $volname, $snapname || $TEMPLATE_SNAPSHOT);
    renew_template_snapshot(scalar $class->filesystem_path($scfg, $volname)) if !$snapname;

    my $format = ($class->parse_volname($volname))[6];
    my $clone = "$vmid/" . $class->find_free_diskname($storeid, $scfg, $vmid, $format, 1);
    my $image = $class->filesystem_path($scfg, $clone);
    make_path(dirname($image));
    atsfs('clone', $origin, $image);
    chmod oct 640, $image or die "cannot set the mode of '$image': $!\n";
    return $clone;
}

# Streams

my sub is_plain_stream($volname, $format, @snapshot_options) {
    return is_image($volname) && $volname =~ /[.]raw$/ && $format eq 'raw+size' && !any { $_ } @snapshot_options;
}

sub volume_export($class, $scfg, $storeid, $stream, $volname, $format, @rest) {
    return $class->SUPER::volume_export($scfg, $storeid, $stream, $volname, $format, @rest)
        if !is_plain_stream($volname, $format, @rest);
    return PVE::Storage::Custom::Atsfs::Streams::send_image(scalar $class->filesystem_path($scfg, $volname), $stream);
}

sub volume_import($class, $scfg, $storeid, $stream, $volname, $format, @rest) {
    my (undef, $base_snapshot, $with_snapshots, $may_rename) = @rest;
    return $class->SUPER::volume_import($scfg, $storeid, $stream, $volname, $format, @rest)
        if !is_plain_stream($volname, $format, $base_snapshot, $with_snapshots);

    my (undef, $name, $vmid) = $class->parse_volname($volname);
    undef $name if $may_rename && -e $class->filesystem_path($scfg, $volname);
    my $size = PVE::Storage::Custom::Atsfs::Streams::receive_size($stream);
    my $new = $class->alloc_image($storeid, $scfg, $vmid, 'raw', $name, ceil($size / 1024));
    my $image = $class->filesystem_path($scfg, $new);
    return "$storeid:$new" if eval { PVE::Storage::Custom::Atsfs::Streams::receive_data($stream, $image, $size); 1 };
    my $error = $@;
    $class->free_image($storeid, $scfg, $new);
    die "cannot import '$volname': $error";
}

# Guests

my sub note_boot($volid, $image) {
    my $has_a_sleeper = sub { PVE::Storage::Custom::Atsfs::Vm::has_a_sleeper($volid) };
    PVE::Storage::Custom::Atsfs::Tickets::note_boot($image, $has_a_sleeper);
    return;
}

my sub prepare_start($storeid, $volname, $vmid, $image) {
    my $source = PVE::Storage::Custom::Atsfs::Vm::source_node();
    my $config = PVE::Storage::Custom::Atsfs::Vm::config($vmid, $source);
    if (!$source && !PVE::Storage::Custom::Atsfs::Vm::writers($config)->{"$storeid:$volname"}) {
        my $sleeper = PVE::Storage::Custom::Atsfs::Tickets::hibernated_vm($image);
        $config = PVE::Storage::Custom::Atsfs::Vm::config($sleeper) if $sleeper;
    }
    my $writer = PVE::Storage::Custom::Atsfs::Vm::writers($config)->{"$storeid:$volname"} // 'qemu';
    my $is_new = (delete $allocated_by_this_task{"$storeid:$volname"} // 0) == $$;

    # A refusal would also keep HA from restarting such a VM. See journal/only-the-disk-waits.md.
    my ($drive) = PVE::Storage::Custom::Atsfs::Vm::drive_without_a_thread($config, "$storeid:$volname");
    print {*STDERR} "WARNING: a stall of the array would freeze this whole VM: give $drive aio=threads, or iothread=1 on a VirtIO "
        . "disk or with virtio-scsi-single\n" if $drive && $writer eq 'qemu';

    my $is_boot = !$source && !$config->{vmstate};
    note_boot("$storeid:$volname", $image) if $is_boot && ($writer eq 'nobody' || may_be_an_overlay($volname));

    if ($source && $is_new) {
        PVE::Storage::Custom::Atsfs::Tickets::admit_to_new_disk($image);
    } elsif ($writer eq 'nobody' && $is_boot) {
        PVE::Storage::Custom::Atsfs::Tickets::admit_to_read_after_a_boot($image);
    } elsif ($writer eq 'nobody') {
        PVE::Storage::Custom::Atsfs::Tickets::admit_to_read($image);
    } elsif ($source) {
        PVE::Storage::Custom::Atsfs::Tickets::admit_from_node($image, $source);
    } elsif ($writer eq 'qemu') {
        PVE::Storage::Custom::Atsfs::Tickets::admit_without_migration($image, $config->{vmstate});
    }
    PVE::Storage::Custom::Atsfs::Exports::begin($storeid, $image);
    return;
}

# A guest that runs already, and has no export of a disk, has not been using it.
my sub prepare_hot_plug($storeid, $volname, $vmid, $image) {
    return if !PVE::Storage::Custom::Atsfs::Vm::process($vmid);
    return if !PVE::Storage::Custom::Atsfs::Exports::begin($storeid, $image);
    note_boot("$storeid:$volname", $image);
    PVE::Storage::Custom::Atsfs::Tickets::admit_to_new_disk($image);
    return;
}

my sub image_if_ours($volid) {
    my ($storeid, $volname) = split /:/, $volid, 2;
    my $scfg = PVE::Storage::config()->{ids}{$storeid};
    return if !$scfg || $scfg->{type} ne type();
    return scalar __PACKAGE__->filesystem_path($scfg, $volname);
}

# The VM may be woken before its disks have been deactivated, so the tickets are noted now.
my sub prepare_hibernation($vmid, $config) {
    my $process = PVE::Storage::Custom::Atsfs::Vm::process($vmid) or return;
    my $writers = PVE::Storage::Custom::Atsfs::Vm::writers($config);
    for my $volid (grep { $writers->{$_} eq 'qemu' } keys %$writers) {
        my $image = image_if_ours($volid) or next;
        PVE::Storage::Custom::Atsfs::Tickets::note_hibernation($image, $config->{vmstate}, $process);
    }
    return;
}

# Of memory that has gone to other storage, the first sign is the end of the guest's export.
my sub finish_hibernation($storeid, $volname, $vmid, $image) {
    return if !PVE::Storage::Custom::Atsfs::Exports::is_from_an_earlier_task($storeid, $image);
    my $config = PVE::Storage::Custom::Atsfs::Vm::config($vmid);
    return if !$config->{vmstate} || image_if_ours($config->{vmstate});
    return if (PVE::Storage::Custom::Atsfs::Vm::writers($config)->{"$storeid:$volname"} // q{}) ne 'qemu';
    eval { PVE::Storage::Custom::Atsfs::Tickets::note_hibernation($image, $config->{vmstate}); 1 } or warn $@;
    return;
}

# A guest that brings memory needs no ticket for it then. One that boots needs none anyway.
my sub declare_medium($file) {
    eval { set_attribute($file, $MEDIUM, 1) if !attribute($file, $MEDIUM); 1 } or print {*STDERR} $@;
    return;
}

sub activate_volume($class, $storeid, $scfg, $volname, $snapname = undef, $cache = undef, $hints = undef) {
    $class->SUPER::activate_volume($storeid, $scfg, $volname, $snapname, $cache, $hints);
    return if $snapname;
    my ($image, $vmid) = $class->filesystem_path($scfg, $volname);
    my $is_start = $hints && $hints->{'plugin-may-deactivate-volume'};

    if (is_disk($volname)) {
        ($is_start ? \&prepare_start : \&prepare_hot_plug)->($storeid, $volname, $vmid, $image);
    } elsif (is_cloud_init($volname)) {
        set_attribute($image, $REWRITABLE, 1) if !attribute($image, $REWRITABLE);
    } elsif (is_iso($volname)) {
        declare_medium($image);
    } elsif (is_saved_memory($volname)) {
        declare_medium($image);
        my $config = PVE::Storage::Custom::Atsfs::Vm::config($vmid);
        my $lock = $config->{lock} // q{};
        prepare_hibernation($vmid, $config) if $lock eq 'suspending';
        PVE::Storage::Custom::Atsfs::Pause::begin($vmid) if $lock eq 'snapshot';
    }
    return;
}

sub deactivate_volume($class, $storeid, $scfg, $volname, $snapname = undef, @) {
    my ($image, $vmid) = $class->filesystem_path($scfg, $volname);
    PVE::Storage::Custom::Atsfs::Pause::end($vmid) if is_saved_memory($volname);
    return if $snapname || !is_disk($volname) || !-e $image;
    finish_hibernation($storeid, $volname, $vmid, $image);
    PVE::Storage::Custom::Atsfs::Tickets::cancel($image);
    PVE::Storage::Custom::Atsfs::Exports::end($storeid, $image);
    return;
}

# Both -blockdev and the -drive of older machine types get their file from here.
sub path($class, $scfg, $volname, $storeid = undef, $snapname = undef) {
    my ($image, @rest) = $class->filesystem_path($scfg, $volname, $snapname);
    my $path = PVE::Storage::Custom::Atsfs::Exports::path_for_guest($image);
    return wantarray ? ($path, @rest) : $path;
}

my sub is_blank($image) {
    open my $file, '<:raw', $image or die "cannot open '$image': $!\n";
    defined sysread $file, my $start, 8 or die "cannot read '$image': $!\n";
    close $file;
    return $start !~ /[^\0]/;
}

# swtpm_setup replaces a blank state with a new file, which it cannot do to an export.
sub map_volume($class, $storeid, $scfg, $volname, $snapname = undef, @) {
    my $image = $class->filesystem_path($scfg, $volname, $snapname);
    PVE::Storage::Custom::Atsfs::Exports::end($storeid, $image) if is_blank($image);
    return scalar $class->path($scfg, $volname, $storeid, $snapname);
}

1;
