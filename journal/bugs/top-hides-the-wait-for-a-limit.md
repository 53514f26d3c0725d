# `top` and the metrics hid the wait for a limit

**Found by.** An independent trial of an operator's work.

**How it showed.** A read took 39.6 ms, and `top` said 0.46.

**Fix.** On the mount an image's latency now includes the wait. An export leaves requests in the guest's ring or in the kernel, where nobody sees when they came. So the limiter also counts the time for which it is in debt, which `top` and a metric show for every front end.
`top --all` shows each image's limit. The host's histogram still leaves the wait out, or a limited tenant would look like a slow array.

**Test.** `test_top_and_the_metrics_show_the_wait_for_a_limit`.
