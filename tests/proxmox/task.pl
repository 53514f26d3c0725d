#!/usr/bin/perl -T
# One task of a node: makes the calls that its JSON argument lists, and prints what each returned.
use v5.36;

use JSON qw(decode_json encode_json);

use PVE::Storage ();
use PVE::Storage::Custom::AtsfsPlugin ();

my ($untainted) = $ARGV[0] =~ /(.*)/s;
our $TASK = decode_json($untainted);
local $ENV{PATH} = $TASK->{path};
local $PVE::Storage::Custom::Atsfs::Exports::DIRECTORY = $TASK->{exports};
local $SIG{__WARN__} = sub($warning) { die $warning };

sub open_stream($method, $path) {
    open my $stream, $method eq 'volume_import' ? '<' : '>', $path or die "$!\n";
    return $stream;
}

my @results;
for my $call ($TASK->{calls}->@*) {
    my ($method, @arguments) = @$call;
    $arguments[2] = open_stream($method, $arguments[2]) if $method =~ /^volume_(?:im|ex)port$/;
    push @results, scalar PVE::Storage::Custom::AtsfsPlugin->$method(@arguments);
}
print encode_json(\@results);
