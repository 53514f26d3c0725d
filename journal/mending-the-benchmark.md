# An array that polls under load

The simulated array has a thread for each session, which slept between commands. That capped every subject's rate, and most those with few sessions.
With `--polls`, a thread that has eight commands or more stays awake for the next 300 us, and gives its core to whoever wants it. Every subject of the benchmark gets that array. Tests do not.

A server's processor time now includes its child processes. Before, the ring proxies were left out.
