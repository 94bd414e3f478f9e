# Relays that hedge, measure and refuse

## Question for separate machines

One machine cannot show a slow machine's effect on the tail, and 12,000 jobs/s fill its cores. At a seventh of the port, on machines with their own steal:
with relays as the default, and attackers that act on relayed jobs, is the honest p99 below that of 392890d, and how far above the floor? Where does the rest go?
