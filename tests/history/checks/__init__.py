"""The checks. Each takes a History and yields a Violation for every broken promise it can prove."""
