# SD3: on a lossy slow uplink a device bypasses healthy relays, and its job fails

State: fixed

Found by a model that wrote none of the code. On uplinks of 128 kbit/s with repeated interruptions or 15% loss, 2 to 5 of 24 jobs of 600 KB ended as `input_unavailable`. No server had a fault.

**Cause.** `Sender.HandleDiscovery` starts a bypass if a relay fails between two answered discoveries, which two interruptions of the uplink cause too. The job then goes to a seat, and its deadline starts before its upload.

**Fix.** That of [TJ3](tj3-outage-sends-slow-uploads-to-seats.md): a large input stays at listed relays until the uplink has proven its rate.

**Test.** `TestInterruptedSlowUploadStaysAtItsRelay` interrupts an upload once, and twice.

**Cost.** That of TJ3.
