# PG2: the status page did not name a worker that was down

State: fixed

Found by a model that wrote none of the code. With one worker paused, the page said only "1 of 2", and a job that had left the paused relay named only the healthy one.

**Cause.** The page ignored `worker_links` of the status. A paused relay records no step, and the seat remembered no outage.

**Fix.** A banner names the own workers that are down. The seat samples the workers' states each second, and a timeline lists the outages of the device owner's workers around the job.
An outage below a second can be missed.

**Tests.** `TestOutagesAreListedOnlyAroundTheirTime`, `js/test/failover.test.js`.

**Cost.** One listing of the fleet a second, and 5 minutes of outages in memory.
