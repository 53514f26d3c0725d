package PVE::QemuServer::Monitor;

use v5.36;

use IO::Socket::UNIX ();
use JSON qw(decode_json encode_json);

my sub ask($socket, $command, %arguments) {
    print {$socket} encode_json({ execute => $command, arguments => \%arguments });
    while (my $line = <$socket>) {
        my $reply = decode_json($line);
        die "$reply->{error}{desc}\n" if $reply->{error};
        return $reply->{return} if exists $reply->{return};
    }
    die "QEMU has ended\n";
}

sub mon_cmd($vmid, $command, %arguments) {
    my $socket = IO::Socket::UNIX->new(Peer => $main::TASK->{vms}{$vmid}{monitor}) or die "no monitor: $!\n";
    ask($socket, 'qmp_capabilities');
    delete $arguments{timeout};
    return ask($socket, $command, %arguments);
}

1;
