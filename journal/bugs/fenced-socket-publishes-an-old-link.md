# A socket's guest that went on during a fence vouched for its left-over target

**Seen.** A paused guest was migrated, its host was fenced, and it was continued, resumed and wrote. Its old target was
then served.

**Cause.** The export told the watch of connections that a guest had gone on only while it was serving. So the failed
migration's connection was published with the guest's next ticket, and the target got that.

**Fix.** The export tells the watch whenever the guest goes on.

**Test.** `test_a_source_that_goes_on_while_its_host_is_fenced_refuses_its_target`.
