# Tells the daemon why a guest's memory fits a disk. It refuses a guest that brings memory and has
# no such word, so whatever is not recognised here fails safely.
package PVE::Storage::Custom::Atsfs::Tickets;

use v5.36;

use JSON qw(decode_json);

use PVE::Storage::Custom::Atsfs::Commands qw(atsfs attribute remove_attribute set_attribute);

# "snapshot NAME" after a rollback, or "ticket TICKET STATE_VOLUME" after a hibernation.
my $NOTE = 'user.proxmox.ticket';
# How a disk and its backing files stood before its guest booted. A snapshot's name may follow.
my $STOOD = 'user.proxmox.stood';

my sub bases_option($image, $attribute) {
    my $list = attribute($image, $attribute) // q{};
    return $list =~ /.[+]/ ? ('--bases', $list) : ();
}

# A failure only refuses that guest's memory later. Nothing says which VM is starting, and several
# may read one disk. So an older note is kept while $is_relied_on says that a hibernated one has it.
sub note_boot($image, $is_relied_on) {
    eval {
        my ($noted, $present) = (attribute($image, $STOOD), atsfs('ticket', $image, '--before-start'));
        set_attribute($image, $STOOD, $present) if ($noted // q{}) ne $present && !$is_relied_on->();
        1;
    } or print {*STDERR} $@;
    return;
}

# The tickets of the guest's other disks may cover this one, so the daemon is left to refuse it.
sub admit_to_read($image) {
    my $list = attribute($image, $STOOD) or return;
    eval { atsfs('handoff', $image, '--here', '--ticket', $list); 1 } or print {*STDERR} $@;
    return;
}

sub note_snapshot($image, $snapname) {
    my (undef, $list) = bases_option($image, $STOOD) or return;
    set_attribute($image, "$STOOD.$snapname", $list);
    return;
}

sub forget_snapshot($image, $snapname) {
    remove_attribute($image, "$STOOD.$snapname") if attribute($image, "$STOOD.$snapname");
    return;
}

my sub ticket_of_snapshot($image, $snapname) {
    return atsfs('ticket', "$image\@$snapname", bases_option($image, "$STOOD.$snapname"));
}

# The start after a rollback looks like a boot, and the memory that it may bring is the snapshot's.
sub admit_to_read_after_a_boot($image) {
    my ($kind, $snapname) = split q{ }, attribute($image, $NOTE) // q{};
    if (($kind // q{}) eq 'snapshot') {
        return if bases_option($image, $STOOD) && !bases_option($image, "$STOOD.$snapname");
        eval { atsfs('handoff', $image, '--here', '--ticket', ticket_of_snapshot($image, $snapname)); 1 } or return;
        atsfs('handoff', $image, '--here', '--cancel');
    }
    admit_to_read($image);
    return;
}

# A node's name is that of its host, without the domain.
sub admit_from_node($image, $node) {
    my $holder = decode_json(atsfs('ls', $image, '--json'))->{files}[0]{holder} // q{};
    atsfs('handoff', $image, '--here', '--from', $holder =~ /^\Q$node\E[.]/ ? $holder : $node);
    return;
}

# Only for a disk that the guest has never seen, or that its own mirror is about to fill.
sub admit_to_new_disk($image) {
    atsfs('handoff', $image, '--here', '--unchecked');
    return;
}

# The start after a rollback looks like a boot, and a stale note is no reason to refuse a boot.
sub admit_without_migration($image, $hibernated_state) {
    atsfs('handoff', $image, '--here', '--boot');
    my ($kind, $proof, $state) = split q{ }, attribute($image, $NOTE) // q{};
    return if !$kind || ($state // q{}) ne ($hibernated_state // q{});
    my $is_good = eval {
        atsfs('handoff', $image, '--here', '--ticket', $kind eq 'ticket' ? $proof : ticket_of_snapshot($image, $proof));
        1;
    };
    die $@ if !$is_good && $hibernated_state;
    return;
}

# A disk may be named for another VM than the one that has it.
sub hibernated_vm($image) {
    my ($vmid) = (attribute($image, $NOTE) // q{}) =~ /^ticket .*\bvm-(\d+)-state-/;
    return $vmid;
}

# With no process, the guest is the one that has just ended. A start may make a medium anew.
sub note_hibernation($image, $state, $process = undef) {
    my $ticket = atsfs('ticket', $image, '--no-media',
        $process ? ('--process', $process) : ('--last', bases_option($image, $STOOD)));
    set_attribute($image, $NOTE, "ticket $ticket $state");
    return;
}

sub note_rollback($image, $snapname) {
    set_attribute($image, $NOTE, "snapshot $snapname");
    return;
}

sub cancel($image) {
    atsfs('handoff', $image, '--here', '--cancel');
    return;
}

1;
