package PVE::Tools;

use v5.36;

use File::Temp ();
use IPC::Open3 qw(open3);

sub run_command($command, %options) {
    my $errors = File::Temp->new;
    my $process = open3(my $input, my $output, '>&' . fileno $errors, @$command);
    close $input;
    while (my $line = <$output>) { $options{outfunc}->($line =~ /(.*)/) }
    waitpid $process, 0;
    my $status = $?;
    seek $errors, 0, 0;
    while (my $line = <$errors>) { $options{errfunc}->($line =~ /(.*)/) }
    return $status;
}

1;
