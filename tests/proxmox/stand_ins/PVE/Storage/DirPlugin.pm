# The least that the plug-in inherits: images at images/VMID/NAME.
package PVE::Storage::DirPlugin;

use v5.36;

use File::Path qw(make_path);
use List::Util qw(first);

sub check_config($class, $storeid, $config, @) { return $config }
sub get_subdir($class, $scfg, $kind) { return "$scfg->{path}/$kind" }
sub activate_storage($class, $storeid, $scfg, @) { return make_path("$scfg->{path}/images") }

sub parse_volname($class, $volname) {
    my ($vmid, $name, $format) = $volname =~ m{^(\d+)/(.+[.](\w+))$} or die "bad name '$volname'\n";
    return ('images', $name, $vmid, undef, undef, scalar $name =~ /^base-/, $format);
}

sub filesystem_path($class, $scfg, $volname) {
    return ("$scfg->{path}/template/$volname", undef, 'iso') if $volname =~ m{^iso/};
    return ("$scfg->{path}/images/$volname", ($class->parse_volname($volname))[2, 0]);
}

sub find_free_diskname($class, $storeid, $scfg, $vmid, $format, @) {
    my %is_taken = map { $_->{volid} =~ /-disk-(\d+)/ ? ($1 => 1) : () } $class->list_images($storeid, $scfg, $vmid)->@*;
    return "vm-$vmid-disk-" . (first { !$is_taken{$_} } 0 .. 99) . ".$format";
}

sub alloc_image($class, $storeid, $scfg, $vmid, $format, $name, $kibibytes) {
    $name //= $class->find_free_diskname($storeid, $scfg, $vmid, $format);
    make_path("$scfg->{path}/images/$vmid");
    my @options = ('-f', $format, '-o', 'preallocation=' . ($scfg->{preallocation} // 'metadata'));
    system(qw(qemu-img create -q), @options, "$scfg->{path}/images/$vmid/$name", "${kibibytes}K") == 0
        or die "qemu-img failed\n";
    return "$vmid/$name";
}

sub free_image($class, $storeid, $scfg, $volname, @) {
    unlink "$scfg->{path}/images/$volname" or die "$!\n";
    return;
}

sub rename_volume($class, $scfg, $storeid, $volname, $vmid, $name) {
    make_path("$scfg->{path}/images/$vmid");
    rename "$scfg->{path}/images/$volname", "$scfg->{path}/images/$vmid/$name" or die "$!\n";
    return "$storeid:$vmid/$name";
}

sub activate_volume($class, $storeid, $scfg, $volname, $snapname, @) {
    die "no volume '$volname'\n" if !-e $class->filesystem_path($scfg, $volname, $snapname);
    return;
}

sub qemu_blockdev_options($class, $scfg, $storeid, $volname, @) {
    return { driver => 'file', filename => scalar $class->path($scfg, $volname, $storeid) };
}

1;
