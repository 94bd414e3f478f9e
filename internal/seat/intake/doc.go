// Package intake admits devices' requests at their entry seat. It checks signatures, chains and
// admission as the scheduler will, so that refusals stay out of the log, asks the placement policy
// for workers, and queues the result for the seat's next block.
package intake
