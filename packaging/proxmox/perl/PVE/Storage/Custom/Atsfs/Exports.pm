# A running guest's disks are file exports, whose requests wait out a takeover.
package PVE::Storage::Custom::Atsfs::Exports;

use v5.36;

use File::Basename qw(basename dirname);
use File::Path qw(make_path);
use Time::HiRes ();

use PVE::Storage::Custom::Atsfs::Commands qw(atsfs);

our $DIRECTORY = '/run/atsfs-proxmox';
my $SECONDS_FOR_QEMU_TO_END = 10;

my %begun_by_this_task;

# An export follows its image. With the inode in its name, one that was left behind is never taken
# for that of a later image.
my sub place_of($storeid, $image) {
    my $inode = (stat $image)[1] // die "cannot reach '$image': $!\n";
    return "$DIRECTORY/$storeid/$inode-" . basename($image);
}

# Returns whether the export is new.
sub begin($storeid, $image) {
    my $export = place_of($storeid, $image);
    my $is_new = !-e $export;
    make_path(dirname($export), { mode => oct 700 });
    atsfs('export', $image, '--file', $export, '--hold');
    $begun_by_this_task{$image} = $export;
    return $is_new;
}

sub is_from_an_earlier_task($storeid, $image) {
    return !$begun_by_this_task{$image} && -e place_of($storeid, $image);
}

sub path_for_guest($image) {
    my $export = $begun_by_this_task{$image};
    return $export && -e $export ? $export : $image;
}

# After a failed migration Proxmox does not wait for the target's QEMU to end.
sub end($storeid, $image) {
    delete $begun_by_this_task{$image};
    my $export = place_of($storeid, $image);
    my $deadline = time + $SECONDS_FOR_QEMU_TO_END;
    while (-e $export && !eval { atsfs('unexport', $image, '--file', $export); 1 }) {
        die $@ if time > $deadline;
        Time::HiRes::sleep(0.1);
    }
    return;
}

1;
