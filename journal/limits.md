# Harder conditions, and the limits

## Questions for separate machines

1. With 100,000 connected devices, bursts of 2.5 times the mean, sites 2 to 15 ms apart with one at 40, equal shares and two liars, does the honest p99 stay under 500 ms?
2. What does a power loss of the busiest owner's seat and a tenth of the workers cost at the peak? One machine has no power loss, and too few cores for the survivors.
3. With small inputs and 1,000 workers under attack, what gives first on the way to 50,000 jobs/s?
4. Do the real kernels keep real cores busy?
