# A busy device on slow machines

## Question for separate machines

At a seventh of the port, most of the slowest 1% waited in the SDK of one device that sends 20 MB a second ([relay-hedging](relay-hedging.md)). One machine does not show that.
What limits that stream: its own machine, its relay's, TCP, or the SDK's flow control? And which change brings the attacked p99 below that of 392890d?
