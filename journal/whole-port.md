# The relay path at full size

## Question for separate machines

A seventh has 5 relays for each owner and a seventh of each seat's load. At 12,000 jobs/s on 240 workers, where does the attacked tail go? And does
direct certification still gain when every seat gets two more messages for each job, from 240 relays?
