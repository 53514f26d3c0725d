# The stream 'raw+size': eight bytes of size, and then the data. Proxmox's own code moves it in pieces
# of 4 or 64 KiB, and with no page cache each of those waits for the array.
package PVE::Storage::Custom::Atsfs::Streams;

use v5.36;

use IO::Handle ();
use List::Util qw(min);

my $BLOCK_BYTES = 1 << 20;
my $ZEROS = "\0" x $BLOCK_BYTES;

my sub take($input, $length) {
    my $bytes = q{};
    while (length $bytes < $length) {
        my $count = sysread($input, $bytes, $length - length $bytes, length $bytes) // die "cannot read: $!\n";
        die "the data is shorter than its size\n" if !$count;
    }
    return $bytes;
}

my sub put($output, $bytes) {
    my $done = 0;
    $done += syswrite($output, $bytes, $BLOCK_BYTES, $done) // die "cannot write: $!\n" while $done < length $bytes;
    return;
}

sub send_image($image, $stream) {
    open my $file, '<:raw', $image or die "cannot open '$image': $!\n";
    my $size = -s $file;
    put($stream, pack 'Q<', $size);
    for (my $offset = 0; $offset < $size; $offset += $BLOCK_BYTES) {
        put($stream, take($file, min($BLOCK_BYTES, $size - $offset)));
    }
    close $file;
    return;
}

sub receive_size($stream) {
    my ($untainted) = unpack('Q<', take($stream, 8)) =~ /(\d+)/;
    return $untainted;
}

my sub copy_sparsely($stream, $file, $size) {
    for (my $offset = 0; $offset < $size; $offset += $BLOCK_BYTES) {
        my $block = take($stream, min($BLOCK_BYTES, $size - $offset));
        next if $block eq $ZEROS;
        sysseek $file, $offset, 0 or die "cannot seek: $!\n";
        put($file, $block);
    }
    die "the data is longer than its size\n" if sysread $stream, my $more, 1;
    return;
}

# The image must be blank.
sub receive_data($stream, $image, $size) {
    open my $file, '+<:raw', $image or die "cannot open '$image': $!\n";
    copy_sparsely($stream, $file, $size);
    $file->sync or die "cannot write '$image': $!\n";
    close $file;
    return;
}

1;
