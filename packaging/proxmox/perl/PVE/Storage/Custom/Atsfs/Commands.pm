# The programs that the plug-in runs. Each dies with the program's own message.
package PVE::Storage::Custom::Atsfs::Commands;

use v5.36;

use Exporter qw(import);
use JSON qw(decode_json);
use PVE::Tools ();

our @EXPORT_OK = qw(atsfs attribute files_below remove_attribute set_attribute);

my sub run(@command) {
    my (@output, @errors);
    my $status = PVE::Tools::run_command(
        \@command,
        outfunc => sub($line) { push @output, $line },
        errfunc => sub($line) { push @errors, $line },
        noerr => 1,
    );
    return (join("\n", @output), $status && join "\n", @errors ? @errors : "'@command' failed");
}

my sub output_of(@command) {
    my ($output, $failure) = run(@command);
    die "$failure\n" if $failure;
    return $output;
}

# `atsfs ls` also fails after a whole listing, if any file in that is damaged.
sub files_below($directory) {
    my ($output, $failure) = run('atsfs', 'ls', $directory, '--sizes', '--json');
    die "$failure\n" if !$output;
    return decode_json($output)->{files}->@*;
}

sub atsfs(@words) {
    return output_of('atsfs', @words);
}

sub attribute($file, $name) {
    my ($value) = output_of(qw(getfattr --absolute-names --dump), $file) =~ /^\Q$name\E="(.*)"$/m;
    return $value;
}

sub set_attribute($file, $name, $value) {
    output_of('setfattr', '--name', $name, '--value', $value, $file);
    return;
}

sub remove_attribute($file, $name) {
    output_of('setfattr', '--remove', $name, $file);
    return;
}

1;
