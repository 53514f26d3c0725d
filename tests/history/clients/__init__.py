"""The load: what uses the volume, and records each request and its answer."""
