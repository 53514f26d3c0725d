"""Records what clients see while hosts and the SAN fail, and checks it. See README.md."""
