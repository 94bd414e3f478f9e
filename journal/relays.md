# Taking the owner's seat off a job's path

## Question for separate machines

On one machine the port's rate fills all cores, so every added signature shows as latency. On separate machines, at a seventh of the port:
what do the workers' own signatures cost, and does a job through a relay keep its latency under attack and beside slow seats?
