"""The parts of libvirt's hook. The program `atsfs`, beside this package, says what they do."""
