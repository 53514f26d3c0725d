"""What goes wrong in a run, or changes under it: which faults, when, and how each is made."""
