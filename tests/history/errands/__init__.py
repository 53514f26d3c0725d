"""A second tester's workloads and checks, on top of the first's. See README.md."""
