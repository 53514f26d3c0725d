package PVE::ProcFSTools;

use v5.36;

sub parse_proc_mounts() {
    open my $table, '<', '/proc/mounts' or die "$!\n";
    my @mounts = map { [split] } <$table>;
    close $table;
    return \@mounts;
}

1;
