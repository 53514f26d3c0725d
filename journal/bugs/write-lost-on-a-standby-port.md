# A write that was lost on a port which came back on standby waited for ever

Broken: P8. Fixed. Found by the review of c8361e0.

**How it showed.** An active/standby array lost power for 2 s and came back with its roles swapped. A guest's write never returned, and a host whose heartbeat
was the lost command was taken over.

**Cause.** The session logged in, found standby and was parked, so it never read the sector that proves its old commands dead. Nor was it blamed, since no other
path had worked through the outage, and only a blamed path was preempted.

**Fix.** A parked path may be preempted too. That takes an active path, so a transition of all ports preempts nothing.

**Test.** `test_a_write_that_was_lost_on_a_port_that_is_now_on_standby_is_sent_again` hangs without it. So does the scenario
`a_write_that_is_lost_on_a_port_that_comes_back_on_standby_is_sent_again`, without the guard `parked_path_is_preempted`.

**Cost.** With no verdict on draining, a shared reset.

**Attacks.** On real processes the guest goes on after a lost write, a lost heartbeat and a plain power cut, each with the roles swapped. The scenario is green
in 200 seeds.
