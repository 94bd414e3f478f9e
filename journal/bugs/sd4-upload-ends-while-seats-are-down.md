# SD4: a slow upload that ends while all seats are down fails

State: open

Found by a model that wrote none of the code. All seats were down for 20 s, in which uploads of 600 KB at 128 kbit/s ended. All 20 jobs of 3 runs ended as `input_unavailable`. With three seats down, none did.

**Cause.** A relay without seats answers a complete job with `AnswerUnknown`. `Device.leaveRelays` then sets `needsSeat`, which only a renumbering clears. So the first seat that returns logs the request without its input.

**Fix.** None has been attempted yet.

**Test.** `TestSlowUploadThatEndsWhileTheSeatsAreDownIsCertified` runs the SDK in fake time against a fake relay that refuses the job, and against one that sends `AnswerUnknown`. It is expected to fail.
