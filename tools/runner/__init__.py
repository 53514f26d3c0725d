"""Runs the tests side by side, from one queue. docs/testing.md describes it."""
